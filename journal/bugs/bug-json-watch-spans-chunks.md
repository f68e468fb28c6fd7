# A JSON watch message spanned HTTP chunks

**Found by** a model tester. `etcd3gw` parses each chunk as a message, so a value of 1,500 bytes ended its watch without an error.

**Cause.** [The fix of the memory budget](bug-http-exceeds-memory-budget.md) converts a large reply as it is sent, and net/http makes a chunk of each write. etcd writes a message at once.

**Fix.** On HTTP/1.1, a stream's large message is converted twice: once to count its bytes, and once into a single chunk that bypasses net/http. One write of the whole text would have brought back the memory, and hidden a slow reader's progress.

**A bug of that fix,** found by running every script again. The count of a delete of 1,000,000 keys takes seconds without a byte sent, so the server evicted fast readers in 3 of 3 runs of `http-watches-exceed-memory-budget`. The count is now progress; see `TestCountOfAChunkIsProgress`.

**Cost.** A second conversion for such messages of over 1 KiB. It was not timed.

**Test.** `TestJSONWatchSendsEachMessageInOneChunk` in `internal/wire/etcdapi`.
