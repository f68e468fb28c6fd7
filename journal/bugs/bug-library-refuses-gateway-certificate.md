# With TLS, the library refused a gateway (fixed)

**Found by** a model tester, who followed the manual and pointed a library client at the gateways.

**Cause.** A gateway now serves the v1 protocol, but shows a bridge's certificate, and the library accepted only a node's.

**Fix.** For a v1 cluster without `Cluster.Name`, it accepts the site's bridges too. They already carry every change, so they gain nothing.
A name still admits only that cluster's nodes. The library of v0.2.0 needs a gateway with `--inherited-identity`.

**Test.** `TestOldAddressesServeLibraryClientsWithTLS`.
