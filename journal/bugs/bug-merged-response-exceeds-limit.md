# Two revisions that each fit 4 MiB shared a response that did not

**Found by** a model tester with python-etcd3, whose slow watch got a put of 0.8 MB and a delete of 3.5 MB together. gRPC's default limit then ended all its watches. etcd sends the two apart.

**Cause.** A page of events ends only after the revision that passes 1 MiB, and only npm `etcd3` had its responses split.

**Fix.** Every client's response ends before the revision that would take it past 4 MiB. A single revision stays whole, as on etcd.

**Cost.** One pass over the events' sizes, and none for a response of one revision.

**Test.** `TestRevisionsThatEachFitAMessageAreNotMergedBeyondIt`.
