# One delayed sample left a bench report without packet rates

**Found by** `TestMigrationAndItsControlRun`, once, on a busy machine: six steps had identical rates, and three roles had none.

**Cause,** inferred from those figures. The pause after a sample was 20 times its elapsed time, to bound the CPU that sampling takes.
A sample that waited half a second for a core postponed the next by 10 s, and connections that closed meanwhile were never counted.

**Fix.** The pause is 20 times the sample's CPU time.

**Cost.** Each sampler occupies a thread.

**Test.** `bench` TestDelayedSampleDoesNotPostponeTheNext.
