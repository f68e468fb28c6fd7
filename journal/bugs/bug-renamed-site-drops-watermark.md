# Renaming a site dropped its watermark

**Found by** a model tester. The site was renamed while its source was down. The source returned reverted, was verified, and a lock had two holders.

**Cause.** The new name did not inherit the watermark, and its first reconciliation would have cleared it.

**Fix.** It inherits it. A record without an epoch keeps the watermark, as does its reconciliation to the watermark's keyspace and epoch.

**Test.** `core` TestRenamedSiteKeepsItsWatermark.
