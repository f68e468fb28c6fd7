# Requests waited 2.1 s when 4,000 clients resumed (open)

**Found by** `split-ownership.yaml` at full size on an otherwise idle 32-core machine, at `2950d13`, with 1.7% of the CPU time stolen. An earlier build had passed its one run.

**Symptom.** A fifth of each of two groups, 4,000 clients, resumed together after a pause of 25 s. 30 writes and 178 reads exceeded 2 s, and the longest write took 2,127 ms.
Eight dead leases exceeded the limit of 6 s past their TTL, the first reported by 1.1 s. Every invariant held, and no request failed.

**Cause.** Not traced, and no fix has been tried. The reported requests left the load generators about 0.4 s late, which suggests a shortage of CPU.

**Test.** Only that scenario.
