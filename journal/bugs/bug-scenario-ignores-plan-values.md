# A scenario ignored or misread settings of its plan

**Found by** a model tester of the operator's tools. With `plan: {bake_time: 1h}` a bench migrated in 4 s and exited 0. `retention_bytes: 1.5` was accepted too.

**Cause.** Only `run` bakes, and a scenario has no such step. The checks for a fraction and a leading 0 were in the plan file's parser, which scenarios do not use.

**Fix.** A scenario refuses a `bake_time` above 0, and shares those checks. No documented setting is affected, and there is no cost.

**Test.** Three rows of the table of invalid scenarios in `internal/scenario/scenario_test.go`.
