# A wrong MTU toward the leader stops large writes (open)

A model tester of faults under load dropped packets of over 1,400 bytes on their way to the leader for 15 s, with 45 library clients.
In three runs of three the leader stayed, puts of 3,000 bytes reached their timeout of 10 s, and other clients' puts of 10 bytes waited 5.8 to 10 s.
Without the fault the longest wait was 0.5 s.

## Cause

The commands never reach the leader, so no entry stays uncommitted, and the rule against a [degraded leader](bug-degraded-leader-stays.md) does not apply.

Since `71aaf29` the four healthy followers also stop serving, and each logs that its own network is at fault. So 26 to 35 of the clients ended on the faulty leader, against 6 to 11 with `9024aa3`.

## Test

`VARIANT=inbound internal/knownissues/testdata/network/degraded-interface-stops-writes.sh`
