# A slow download blocked its group's writes in a gateway

**Found by** a model tester.

**Symptom.** One client read 40 MB at 20 Mbit/s and put two values of 1.4 MB with `ReturnPrevious`. The other clients of
its group on that gateway waited 16 s for a put.

**Cause.** A call kept its slots until its reply arrived, also while that waited for the client's account.

**Fix.** While any reply of a session waits for room, none of its calls holds a slot. Ending only the ticket of the
offered reply is not enough, because a node holds further replies back without offering them. The wait fell to 88 ms.

**Cost.** Only the node's credit bounds such a session's calls.

**Test.** `proxy` TestRepliesThatWaitForMemoryBlockNoWriteOfTheirGroup.
