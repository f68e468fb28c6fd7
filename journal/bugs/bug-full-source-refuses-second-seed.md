# A full source refused its second seed

**Found by** a model tester.

**Symptom.** After `seed` and `cancel`, a source at its limit of 8 MiB could not seed a target with the default limit.

**Cause.** A standby reported the lower limit of itself and its last primary, and the gate took that for its own.

**Fix.** A standby proposes no writes, so it reports its own limit. That needs no new field.

**Cost.** A standby's metric shows its own limit too.

**Test.** `store` TestStandbyReportsItsOwnDatabaseLimit.
