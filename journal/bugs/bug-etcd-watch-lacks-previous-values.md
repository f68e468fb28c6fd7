# A running watch through an etcd gateway lacked previous values

**Found by** an independent check of the promises: 47 deletes without `prev_kv`, far above the compaction.
kube-apiserver relists after such an event.

**Cause.** etcd records a watch's `prev_kv` only after it has started the watch, so its first response can lack them: 150
of 27,714 new watches of plain etcd 3.7.4 under write load. A gateway opens a new watch at each change of the epoch or
the member, and gives its events to clients that have never reconnected.

**Fix.** etcd decides for a whole response. If no event has a previous value, the reader asks the member for a changed
key one revision earlier, and opens another watch if that key existed. Checking only that the revision is readable would
loop on a key that is put and deleted in one revision. Filling in the values would take a read for each key of a large
delete.
