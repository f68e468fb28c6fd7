# `status` named the wrong writer of a recreated site

**Found by** a model tester of the operator's tools. Both clusters lost their disks in sync mode, and the site was renamed and initialized, as `init` advises.
The source acknowledged writes, but `status` named the target and `BLOCKED`.

**Cause.** `status` follows a renamed site by its endpoints, and so used the record of the lost keyspace.

**Fix.** It ignores another name's record if the source serves another keyspace and the target is empty. `plan_differs` remains, and `init` now also names `resume --replace-plan`, which ends it.

**Test.** `core` TestStatusOfARecreatedSiteIgnoresItsEarlierName.
