# A bulk write that no gateway had seen could cause a detach

**Found by** reading, as what remained of [the rule on evidence](../evidence-of-loss.md). The end of a large lease has no
response with a size, so the time until a watch delivered it counted against the standby.

**Fix.** While a gateway's watch has read exactly what the standby has replayed, the next revision counts as a bulk write:
no bridge can have it either. A watch passes stopped bridges at once, so those are given up as fast as before.

**Cost.** A primary whose watches hang blocks clients for 30 s instead of 1 s. If etcd sends the large revision together
with earlier ones to every gateway, but not to the bridge, the detach still happens.

**Test.** `etcdmirror` TestRevisionThatNoWatchHasYetCausesNoRecovery, in the simulation only.
