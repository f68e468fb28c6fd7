# No cluster serves below feature version 3

## Problem

Four known wrong answers existed only at feature version 2: a lease id taken for a later lease, a key on a later lease, a seed that erased the right copy, and a readable uncertain revision.
Data of the first two releases must still open, and opened at version 2. It rose only after the restarted cluster had been compared, resumed and begun to serve, all under the old rules.

## Options

| Option | Verdict |
|---|---|
| Refuse such data, and upgrade through v0.2.0 | Deletes the most code, but released data must open in every later release. |
| Propose the ordinary upgrade before the restart command | It is a change, so it lengthens the history that is about to be compared. |
| Propose it after the cluster has resumed, and serve nothing until then | The comparison and the jump would still follow the old rules. Kept for a running cluster that a stopped node has held at version 2. |
| A new field in the restart command | A node of v0.2.0 ignores it, and diverges silently. |
| The restart command also carries the existing `Upgrade` | Built. v0.2.0 checks that field when it decodes a command, and exits. |

Each cluster takes version 3 by itself, before its jump. That is safe because no rule of version 3 changes how a mirrored change is applied.
Version 4 has one, the restart of all TTLs at a jump, so a standby must not take it alone: the primary sends it in the stream, after the jump.

A standby at a higher version than a restarted primary used to prove that the primary's tail was never committed. That now holds only above version 3.

The rules of version 2 stay in `state`, because a log must replay as it did. What went is the code for running processes of those releases.
