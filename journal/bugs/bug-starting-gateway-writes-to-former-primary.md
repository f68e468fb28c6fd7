# A starting gateway wrote to a former primary

**Found by** a model tester: after a forced rollback, restarts of a gateway under load put keys on the target. Those
puts failed, and quarantined it.

**Cause.** A former primary keeps its sync epoch, and the gateway followed the first cluster that answered.

**Fix.** It follows its first sync epoch only once the other cluster's cursor is in that link. It could release nothing
earlier, so only its start is slower: by one poll.

**Test.** `TestStartingGatewayWritesNothingToAFormerPrimary`. The reproduction's harness now runs `cutover init`, and
puts the id into the plan.
