# A callback ran after a concurrent `Close` had returned

**Found by** a model tester of the client library.

**Symptom.** With two goroutines in `Client.Close`, `OnReady` ran after one of them had returned.

**Cause.** The first call ran the final callbacks itself, and the second waited only for the client's goroutines.

**Fix.** Those callbacks run on one of these goroutines.

**Cost.** None.

**Test.** `TestSecondCloseWaitsForTheCallbacksOfTheFirst` in `client`.
