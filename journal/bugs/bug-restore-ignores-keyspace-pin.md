# A restore ignored the plan's keyspace pin

**Found by** a model tester.

**Symptom.** Another site's backup was restored into a pinned site. Every pinned client refused it, while `status
--check` and `preflight` passed.

**Cause.** Only `init` and `kv` read the pin.

**Fix.** A restore or import refuses a backup of another keyspace. `status` raises `plan_differs`, and `preflight`
fails, if the primary differs from the pin, as after the restore of a stock snapshot.

**Cost.** None.

**Test.** `backup` TestRestoreRefusesAnotherKeyspaceThanThePin; `core`
TestPrimaryWithAnotherKeyspaceThanThePinRaisesAnAlert.
