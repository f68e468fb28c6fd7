# The main job at full size, after the speed work

## Question

Every full-size run of the faster build shared one machine and one disk among all its servers, and was judged by the project's own checker. Two things are therefore open:

1. Does the main job keep every promise at the planned load when nodes fail, as seen by an independent record? That load takes 21 cores, so a recorder and its faults do not fit beside other work.
2. Are the remaining writes of 141 to 251 ms in seeds caused by the shared disk? Only servers with disks of their own can tell.

## Runs

A model tester that had not written the code ran `338372a7` with TLS, each server on a machine of its own, with its own recorder and checker beside the bench. The hosts stole up to 68% of a machine's CPU time.

| Run | Seed, s | Longest write in the seed, ms | Longest write, ms | Independent record |
|---|---|---|---|---|
| Direct, no fault | 63 | 2,084 | 3,957 | not run |
| Direct, 11 faults | 100 | 9,895, before the first fault | 9,895 | no violation in 3.2 million events |
| Four gateways, 8 faults | 121 | 2,149 | 6,474 | 11 reports in 3.4 million events |

No run had a failed request, a lost lease or a compacted watch. The reports that the tester inspected were a mistake of its model: a key that one revision puts and deletes. The corrected checker passed on one machine, and that run was not repeated.

## Answers

1. No promise about data was found broken. The 2 s were missed in every run, beside stolen CPU time.
2. **Still open.** With that much stolen time these runs say nothing about the disk.

Three waits exceeded what the known issues stated, and were not traced. In sync mode, after a paused leader and then an isolated target node, reads waited 26 s and writes 6 s. Cutting off one of four gateways, each 60 to 70% busy, held writes for 6.4 s. Dead leases ended 16 to 27 s late, also without gateways.
