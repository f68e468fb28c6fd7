# One refused watch blocked all later ones of npm `etcd3`

**Found by** a model tester, on real processes.

**Symptom.** After a watch outside its prefixes, the client's further watches got no event and no error.

**Cause.** After a response that is both created and canceled, the package's attach queue does not advance.

**Fix.** Every refusal to that package is followed by a confirmation under an unused ID, which advances the queue.

**Rejected.** A confirmation and then a cancellation, which one kind of refusal already had. By the package's source, `await create()` then succeeds, and the error can precede the application's listener.

**Cost.** The refused watcher emits `connected` after its `error`.

**Test.** `TestEveryRefusalAdvancesTheNpmAttachQueue`. `TestResponsesFitTheReceiveLimitOfNpm` required the other order, and now requires this one.
