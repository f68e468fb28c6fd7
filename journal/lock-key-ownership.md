# A lock key carries proof of its writer

**Problem.** After an unknown outcome the library must delete the key that it may have written, or that key blocks the lock for as long as the lease is renewed.
It decided from a read: the key's value, its create revision against the client's floor, a table of the last 16,384 to 32,768 revisions that the lease had
written, and a check that the lease was still its own. A stock candidate with the same lease and value passed all four, and lost its key
([history](bugs/bug-lock-deletes-foreign-key.md)). The test saw token 4 lead where the stock candidate's was 2.

| Option | Result |
|---|---|
| A random key for every acquisition | Proof for both kinds. But `GetKey` before an acquisition would change on each, and programs compare it with the observed leader's key. It also changes a lock's documented key, which needs no change. |
| Keep `NAME/LEASE` for elections, with a second marker key | Tried earlier: the marker is visible to every range and watch. |
| Write a random value, then the real one | Observers would see a leader with a value that nobody proclaimed. |
| Queue with a random key, then swap it for `NAME/LEASE` | The create revision changes, so observers see two leaders and the candidate loses its position. |
| **One random tag for each `Lease`: a lock's value, and a suffix of an election's key** | Chosen. |

Only the last was built; the others failed on paper. Nothing in a key's version or lease field can differ from a stock candidate's, so an election's key had to change.

The deletion is now one transaction that compares the tag, so the store decides, and it is idempotent. The table, the floor, the read and the grant check are gone.
A key that a restore revives is recognized however old it is.

**Wrong guess.** We expected the reservation of keys within the process to go too. It stays, for other reasons than ownership: it orders a deletion that continues in the
background before the next put of the same key, and it keeps attempts during an outage from piling up.

**Cost.** An election's key is 17 bytes longer. A program that computes it, or parses the lease id from it, must use `GetKey` or the key's `Lease` field.

**The hold after a restore.** A holder watched its key, and read only that key when a restore ended the watch. A restore to a time at which it was still waiting keeps its key and revives the
predecessor's, so both held the lock. It now repeats the waiter's read: own key present, and none older. It need not see every jump. If the history still includes the revision at which the key was
the oldest, no older key can appear; if it does not, that revision is in the gap and the watch ends as compacted. A displaced holder deletes its key, because `GetGuard` is one compare, on that key alone.

**Tests.** `TestUnknownOutcomeSparesAStockCandidateWithTheSameLeaseAndValue` and `TestHoldEndsWhenARestoreRevivesItsPredecessor`; both failed before.
