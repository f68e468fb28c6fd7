# A node's restart repeats an npm write

## Found by

A model tester of the clients, on real processes.

## Symptom

In 15 restarts of source nodes with SIGTERM, 3 to 10 puts of npm `etcd3` took effect twice, and a clientv3 call failed with EOF.

## Cause

A node closed every connection at once, and the package repeats a call whose connection breaks. Only a gateway let its clients finish.

## Fix

Both take their context from `drain.Table.NewServeContext`. The node keeps running until its etcd connections have closed gracefully.

## Cost

A node with etcd clients takes up to 6 s to stop.

## Test

`TestNodeShutdownFailsNoCall`.
