# A monotonic read waited for a quorum

**Found by** a model tester of the client library.

**Symptom.** 200 linearizable reads of a 1 MB value were in progress when the cluster lost its quorum. A `Monotonic` read of that
value then timed out after 20 s.

**Cause.** A read above 32 KiB is repeated with memory reserved for its reply. The linearizable ones held their reservations while
they waited for a quorum.

**Fix.** Before it reserves anything, such a read gets the current revision linearizably, and continues as a monotonic read with
that floor. The library now passes on that floor, which a gateway needs. Reserving inside the node, after the read barrier, was
rejected: a slow reader would then hold an admission slot. Large lease listings have no revision to wait for, and still hold their
reservation.

**Cost.** Through a gateway, a read above 32 KiB takes one more round trip.

**Test.** `TestLargeReadWaitsForAQuorumWithoutAReservation` in `internal/budget`, and `TestMonotonicReadKeepsAHigherMinRevision` in
`client`.
