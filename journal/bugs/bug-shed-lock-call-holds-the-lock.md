# A Lock call that got `too many requests` held the lock

**Found** by a model tester, with a gateway in front of an etcd at two to three times its capacity.

**How it showed.** 14 of 20 waiting calls of the Lock service got `too many requests`, which promises that a call has had no effect. All 14 keys were the holder afterwards, for as long as their leases were renewed.

**Cause.** A Lock call is several requests. It returned the error of any of them as its own, also after its key had been put. The removal of that key spares a holder on purpose, and could be shed itself.

**Fix.** Once the key may exist, every request of the call is repeated while it is shed: the read of the queue, a Campaign's new value, the explanation of a deletion and the removal. The call then ends only with its result or its deadline. A waiter also keeps its position in an overload. The watch stream's loop for the same purpose is now the same function.

**Cost.** One request every 250 ms for each such call while the overload lasts.

**Test.** `TestContenderIsNotRefusedOnceItsKeyExists`.
