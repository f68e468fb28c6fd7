# Stock clients with deadlines in an overload

## Problem

With 500 clientv3 clients, a timeout of 3 s and four times the capacity, a gateway answered a tenth of what it could, and in some runs no read at all. With a whole site on two cores, 8 and 368 leases were lost at about 5 and 20 times the capacity.

Earlier overloads had no deadlines. A call then keeps its [slot](own-http2-server.md) until it is answered, and the rest of the backlog is parked. With deadlines, each call that times out is replaced, so every offered call passes through the server.

Counters in a gateway showed where they waited. 500 connections have 4,000 reserved slots. Their calls queued for the workers, which start 64 in each pass of the run queue, and reached them just after their deadlines. Each still cost a read, a task, the write of a refusal, and the read of the client's reset. That was all the CPU: the admission queue was empty, and renewals waited 0.2 to 2.7 s in the run queue.

## Options

Five nodes and two gateways shared one core of a busy machine, which carried about 1,000 calls a second. 4,000 were offered for 15 s. Each row is one run, and the same build varies by a factor of two.

| Build | Answered a second, by thirds |
|---|---|
| Before; three runs | 345, 136, 175; 1,560, 320, 478; 702, 63, 13 (3,000 offered for 20 s) |
| A refusal does not count toward the workers' 64 | 654, 124, 159 |
| And a call is refused from half of its timeout on | 579, 217, 96 |
| 192 slots in all, none reserved, and the newest call first | 725, 426, 188 |
| And a connection with a backlog is read every 400 ms | 975, 1,169, 827 |
| **The same, only for lanes whose calls time out** | 510, 660, 1,168 |
| The last, with 10,000 offered | 299, 431, 706 |

**Wrong guess:** that the order of the calls was the whole problem, as it had been [in the library](overload-simulation.md). At a few calls a second on each connection, every frame costs a system call and a wake-up. Those alone take the core at four times the capacity. Only reading several frames at once makes a lost call cheaper than a served one.

The fifth row cannot be kept as it is: without reserved slots, a light group waits for a turn among all of a greedy group's connections. So the evidence is each lane's own. A light group's calls do not time out, and nothing changes for them, or for calls without a deadline.

## Design

A lane is congested for 2 s after one of its calls has used half of its timeout.

- Congested lanes share a window, of as many calls as end in 250 ms, and at least 96. Reads and other calls have one each.
- A lane starts its newest call while its oldest has used half of its timeout. The oldest is withdrawn by the client's reset, and gets no answer.
- While a lane waits for the window, its connection is read after a delay of 2 ms for each waiting lane, up to 400 ms and an eighth of the timeout. So one slow call on an idle server delays nothing, and a proxy's few connections are not paced. Uploads and window updates of 16 KiB are exempt.

## Cost

- In such an overload, a congested client's keepalives and new watches arrive up to 400 ms later.
- A call that stays parked ends with the client's own deadline, not with `too many requests`. The client cannot know that it had no effect.
- The first half timeout of an overload is as before, and the first seconds after it serve that backlog.
- After an outage that was longer than half of their timeout, clients are treated as congested for 2 s.

**Tests.** `TestOverloadWithDeadlinesKeepsItsThroughputAndEnds`, in which no call was answered without the change, and `TestReadDelaySlowsOnlySmallFrames`.
