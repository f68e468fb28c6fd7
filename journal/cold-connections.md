# Cache misses on cold connections

## Problem

The planned load needs about 12 cores during a migration, and has to run on 12. Its profile is flat, but the 120 hottest instructions in user space are 23% of all samples, and nearly all are first touches of a connection's objects.
A client sends 1.5 calls a second, so about 40 cache lines are cold for each message, at each end. On the test machine a miss takes 184 ns if it depends on the previous one, and 19 ns among 32 independent ones.

## Attempt

Each layer listed its objects, and one loop loaded all their lines before a message was read, sent or answered (`ba6ec080`, reverted in `e6c8b96a`).
One run at full size on 12 cores, without a migration, switched it on and off each second. 0.15% of the CPU time was stolen.

| | With | Without |
|---|---|---|
| Generators' cores | 4.39 | 4.44 |
| Source's cores | 5.63 | 5.61 |
| Samples outside the kernel and the runtime, of 36,000 | 11,985 | 12,677 |

The misses that it aimed at did disappear, for about 2,500 samples, and the loop cost 1,700. Whole objects are twice the lines that a message uses, and three misses precede the list itself.

**Wrong guess:** a gain of 12%. The 2% that remain do not pay for unsynchronized loads in every layer. Lists of fields instead of objects might double that.
