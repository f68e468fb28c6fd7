# Many cancellations deadlock a watch stream

## Found by

A model tester of the etcd API, on real processes.

## Symptom

After a client cancelled 30,000 watches, its other watch got no event and no new one opened.

## Cause

clientv3 reads no response while it sends a request, and the server read no request while it sent a response. Both flow-control
windows filled.

## Fix

Requests pass through a queue with room for one cancellation of every watch that the stream has had at once.

## Cost

Up to 256 bytes for each such watch while the sender is blocked.

## Test

`TestStreamAcceptsACancellationOfEveryWatchWhileItsSenderIsBlocked`.
