# The systemd units restarted a superseded process

**Found by.** A model tester of the operator's tools, from reading.

**Symptom.** Of two processes with one name the older exits. `Restart=always` would make it the newer one, so the two would stop each other
in turn.

**Cause.** Every failure had exit status 1.

**Fix.** A server that is superseded, or whose directory holds an abandoned history, an earlier instance or a damaged only copy, exits with
78. The units list that in `RestartPreventExitStatus`.

**Cost.** The units must be installed again, and such a server started by hand after its repair.

**Test.** `TestUnitsDoNotRestartANodeThatNeedsTheOperator` in `internal/cli` checks a real node's exit status against the units. It does not
run systemd.
