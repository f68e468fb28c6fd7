# A refused step changed the site

**Found by** a model tester of the operator's tools. A refused `run --replace-plan` detached the source. A mistyped `rollback` ended the running step, and reported that nothing had changed.

**Cause.** The log stored the plan and ended the running step when it applied the submission. The gates ran later.

**Fix.** The plan is stored only after the log's own checks. Before it logs a submission that would change something, the leader runs the step up to its first effect on a copy of the state, and logs any refusal with it. A step that fails a gate later still ends as `interrupted`, and says what it changed. Holding a rollback back until its gate passes was rejected: a `run` would continue towards retire meanwhile.

**Cost.** A submission with new endpoints waits up to 0.4 s for them. With `--replace-plan`, a failing gate refuses at once instead of after 2 s, unless a cluster is electing.

**Test.** `core` TestRefusedStepKeepsTheRunningPlan and TestRefusedStepKeepsTheRunningStep.
