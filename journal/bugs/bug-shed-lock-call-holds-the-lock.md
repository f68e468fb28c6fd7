# A Lock call that got `too many requests` held the lock

**Found** by a model tester, with a gateway in front of an etcd at two to three times its capacity.

**How it showed.** 14 of 20 waiting calls of the Lock service got `too many requests`, which promises that a call has had no effect. All 14 keys were the holder afterwards, for as long as their leases were renewed.

**Cause.** A Lock call is several requests. It returned the error of any of them as its own, also after its key had been put. The removal of that key spares a holder on purpose, and could be shed itself.

**Fix.** Once the key may exist, every request of the call is repeated while it is shed: the read of the queue, a Campaign's new value, the explanation of a deletion and the removal. The call then ends only with its result or its deadline. A waiter also keeps its position in an overload. The watch stream's loop for the same purpose is now the same function.

**Cost.** One request every 250 ms for each such call while the overload lasts.

**Test.** `TestContenderIsNotRefusedOnceItsKeyExists`.

## On a closing connection

Reading found a second refusal that was not repeated. While a connection is being drained, a request that finds no slot gets `Unavailable` with "the request had no effect". That could end a call after its put, and the removal of its key too. It is now repeated in the same way; see `TestRepeatWhileShedRepeatsEachCallThatFoundNoSlot`.

**Dismissed:** that the removal of a shed call deletes the key of its retry, and so admits a second holder. The removal is one transaction, which deletes the key only while an older one exists. A retry is told that it holds the lock only after a transaction has found none, and an older key cannot appear later. At worst, a retry that still waits on another server gets "session is expired". `TestCancelledLockDoesNotReleaseWhatItsRepetitionHolds` runs that race.
