# Gateways at the source's addresses blocked a restore (fixed)

**Found by** a model tester, on real processes. After a retire, `cutover serve gateway` had taken the source's addresses, and the target was lost.

**Symptom.** `cutover restore --cluster target --destroyed source` was refused, because "5 of its 5 nodes answer", and told the operator to pass `--destroyed source`.

**Fix.** A gateway answers a status request too, but names no cluster. The restore no longer counts it as a node. Test: `TestGatewayAtAnOldAddressIsNoNode`.
