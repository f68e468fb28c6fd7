# An edited plan cleared a pause, or blocked a rollback

**Found by** a model tester of the operator's tools. `run --retire` retired a paused site after its target was renamed. `pause` and `rollback all` were refused once the file described the next migration.

**Cause.** One branch handled every plan with other clusters: it reset an idle site, and refused a busy one whatever the step.

**Fix.** The pause belongs to the site and outlasts any plan. A step that stops or undoes a migration proceeds under the stored plan.

**Cost.** None.

**Test.** `core` TestPauseOutlastsAPlanWithOtherClusters and TestStoppingStepsIgnoreAPlanWithOtherClusters.
