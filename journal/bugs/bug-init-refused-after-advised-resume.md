# `init` was refused after the `resume` that `status` advised

**Found by** a model tester of the operator's tools. Both clusters lost their disks, and the operator renamed the site. After `resume --replace-plan`, `init` asked for another rename.

**Cause.** The new name inherits `EarlierEpoch`, which [an earlier fix](bug-init-ignores-earlier-keyspace.md) made `init` read.

**Fix.** The record says whether that epoch came from another name, and `init` then ignores it. An adoption still refuses a lower epoch of that keyspace.

**Cost.** One field in log format 3.

**Test.** `core` TestInitIsAllowedAfterAResumeUnderANewName.
