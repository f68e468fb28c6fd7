# Prior art

What `cutover` takes from other systems, and where it differs. This summarizes their published descriptions; none was run
for this page.

| System | Its approach | Taken | Different here |
|---|---|---|---|
| etcd `make-mirror` | copies keys, then replays a watch as ordinary writes | a base copy followed by a stream | revisions, leases and history are kept; the copy resumes; there is a fence |
| etcd learners, Gardener's live migration | new members join the old Raft group | nothing: it needs one peer protocol | the clusters share no format |
| etcd snapshot restore | offline copy with a revision bump | nothing: every watcher must resync | no outage, and watches resume |
| Vitess MoveTables | copy, tail, block writes, switch, stream in reverse | the verbs, dry runs, a comparison before the switch | the reverse stream is synchronous, so a dead target loses nothing |
| Kafka's move from ZooKeeper to KRaft | a bridge release; the new controller writes behind to the old store | the old version must carry the replication service | metadata is not frozen during the copy, and the write-back is synchronous |
| Delos | seals one log and chains the next | the epoch change is the old primary's last entry | the source can take over without reading the sealed tail |
| Vertical Paxos | an outside master decides configurations; a primary waits for its backups | the orchestrator's decision log, and sync mode | each "replica" is a whole Raft cluster |
| gh-ost | sends a marker through the change stream, then swaps | the marker in the stream; progress that says why it waits | no lock is held while the marker travels |
| Chubby | lease timers stop without a master; clients expire conservatively; sequencers | all three | the timer is itself replicated state |

The asynchronous cross-cluster tools (Kafka MirrorMaker 2, Confluent Cluster Linking, Redpanda shadowing, mongosync, CockroachDB
physical replication, RDS blue/green) can go back only while the new side is readable, or lose what had not been copied.
