# A burst of large writes was sent repeatedly (partly fixed)

**Found by** a model tester of consensus. On links that carry 12 puts of 500 kB a second, one client with 64 such puts in progress saw them time out after 30 s, without any fault.

## Causes and fixes

Raft's queue is shared, and a cancelled attempt stays in it. So each copy lengthened the wait that caused the next.

| Cause | Fix |
|---|---|
| After 3 to 6 s the client moved all its requests, although their predecessors were being answered. | The timeout counts from the last reply to the oldest request. It doubles with each stall, up to eight times its value, until a reply is prompt. |
| The node took its writes' wait for slots for a lack of CPU, and asked the client to leave. | Writes that wait for commits do not count as the node's own delay. |
| With no later proposal to wait for, a node repeated one every 300 ms. Five nodes repeated more than the links carry. | A request over 16 KiB is repeated only once an empty command has passed it. |
| A proposal that was overtaken during its encoding counted as lost. | Only attempts that begin after its `Propose` are evidence. |

## Runs

All ran on 4 cores of a busy machine. Each row adds to the previous one.

| Build | One client, of 300 puts | 32 clients, of 320 |
|---|---|---|
| Client's timeout | 151, 166 | 113 |
| Node's delay, order of attempts | 300 in 27 s | 132, with 440 repeats by the nodes |
| Empty command | 300 in 30, 37 and 29 s | 149; 320 in 38 s; 315; 320 in 39 s; 200; 267 |

## Still open

32 clients with two puts each still send 1.5 or more copies of each, and in four runs of six some put timed out. In a run that finished, 51 of 78 moves followed the stall timeout, which each client must first
reach, and 27 a node that was not serving. The node would have to announce the length of Raft's queue without lengthening the detection of its own failure; that was not built.

## Cost

A lost proposal over 16 KiB is repeated up to 300 ms later. After a stall without a prompt reply, a node that holds a request for good is left after up to 48 s instead of 6.

## Tests

`route` TestDrainingBacklogIsNotSentAgain and TestStallTimeoutGrowsBehindOtherClientsUntilAReplyIsPrompt; `admission` TestWaitForCommitsIsNotALocalDelay; `store` TestLargeProposalIsRepeatedOnlyAfterAProbeHasPassedIt
and TestProposalThatIsOvertakenDuringItsEncodingIsNotRepeated. The script `write-burst-collapses` ([since replaced](../test-suite.md)) shows the rest.
