# Four races in the compatibility tests

**Found by** a model that read the tests. None was seen to fail, and each was confirmed by reading. No limit has changed.

| Test | Race | Change |
|---|---|---|
| clientv3 keeps calling an unresponsive endpoint | The connection through the proxy could still be in its handshake at the fault, and then got no read. | It waits until a read has passed through the proxy. |
| clientv3 resumes a new watch one revision early | Its put must be the last, but another case's repeated write or expiring lease could follow. The node and the gateway share a store. | It runs first on every server. |
| Kubernetes, `stopMember` | The time to the next periodic write was checked before the wait for the test's calls. | It is checked after that wait. |
| Kubernetes, `callWithinLimit` | The test's own hold on its calls counted toward the 2 s. | The timer starts after the hold. |

A step that fails in a test now logs its last progress, which names a move that has been slowed to 0 clients/s.
