# A step's argument could have 4 MB

**Found by** a model tester of extreme loads, once.

**Symptom.** A `retire` with 4 MB of `abandoned_etcd_hosts` took the orchestrators to 3.9 GiB. That run was not repeated.

**Cause.** The history and the audit log keep the arguments of refused steps too, and only the request size bounded them.

**Fix.** That argument and `primary` are limited to 32 KiB before the step enters the log.

**Cost.** One `retire` can abandon about 2,000 IPv4 hosts.

**Test.** `TestOversizedStepArgumentIsRefused` in `internal/orchestrator/core`.
