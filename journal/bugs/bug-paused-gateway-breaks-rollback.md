# A gateway that is paused across a promote can break the reverse mirror (narrowed, open)

**Found by** a model tester, with `etcd2/paused-gateway-breaks-rollback`: 24 clients revoked leases through a gateway that was paused during a promote. The source needed a new seed after 4 of 9 promotes.

**Cause.** etcd cannot fence a revocation. The gateway checked its epoch, was paused, and sent the revocation to the former primary, where it was a stray revision.

**Fix.** A check that has taken as long as a drain is repeated once. The script then broke 1 of 24 promotes.

**Open:** a pause between that test and the socket, or a delay in the network. It costs a seed, and no data. It is known issue E25.

| Option | Against it |
|---|---|
| Let every gateway confirm the drain | One unreachable gateway would block every promote and rollback. |
| Delete the anchor and the keys in a fenced transaction first | No comparison can require that the lease has no further key, so a concurrent put would outlive its lease. It also holds only 126 keys. |
| Propose the revocation with a term | Gateways would need the peers' certificate, and each handover an election. |

**Tests.** `TestRevocationThatIsPausedAfterItsCheckKeepsTheMirror` in `test/etcdmirror` (`external`). `TestRevocationThatIsPausedInFlightKeepsTheMirror` expects the failure.
