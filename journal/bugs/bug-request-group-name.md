# Group names in requests stayed in a node's status

**Found by** a model tester of limits and memory. Requests with group names of 1 MiB and an expired timeout left a status of 66 MB, which the orchestrator and the bridges poll.

**Cause.** Only a session's group name was validated, not a request's. Admission kept every group that ever had a request shed, for its counter.

**Fix.** `Request.Validate` checks the name. Admission keeps idle groups only while it has at most 1,024.

**Cost.** Beyond that many groups, an idle one's counter of shed requests restarts at 0.

**Tests.** `kv` TestValidateChecksTheGroupName; `admission` TestIdleGroupsWithShedRequestsAreBounded.
