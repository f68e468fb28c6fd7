# One npm client made a stopping gateway refuse the others for 5 s

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** A clientv3 that listed only the restarted gateway lost its leases of 5 s.

**Cause.** `CloseConnections` closed and refused all other connections at once, and then waited for the npm client.

**Fix.** The gateway serves every client during that wait, and then closes all connections together.

**Cost.** The 5 s now always precede the closing, and are waited even if the npm client leaves.

**Test.** `TestStoppingGatewayServesOtherClientsAsLongAsNpm`.
