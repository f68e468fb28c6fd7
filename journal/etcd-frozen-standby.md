# Freezing a cluster before it is erased

## Problem

`cutover snapshot` scanned the standby for writes that had bypassed the gateways, and then told the operator to replace
it. A write after the scan was acknowledged by etcd, and erased without a report. The simulation had checked only the
writes from before the command. The retire had the same gap, between its gate and the stop of the source.

What must hold is that the scan covers every revision that the cluster will ever have.

## Options

| Option | Verdict |
|---|---|
| Scan again just before the stop, or wait for a quiet period | It only shortens the gap. |
| Read the stopped members' files before the seed is accepted | It needs a tool on each machine, and the operator may have erased them by then. |
| Let the tool replace the members | It does not manage the user's machines. |
| The `NOSPACE` alarm | Deletes, revocations and expiries pass it. |
| A role without write access | It needs etcd's authentication, which `preflight` refuses. |
| **The `CORRUPT` alarm** | A log entry after which every write, expiry and compaction is refused, also after a restart. Reads and watches work. Built. |
| v2's `Fence` | It stops reads too, so a write just before it could be neither found nor copied. v2 got `Command.Freeze`. |

## Rules

1. `snapshot` scans first, so that it freezes no cluster whose data it would refuse to erase.
2. It makes sure that the primary has replaced the standby's link, outside sync mode. A link's number never returns, so
   that cluster can never again follow or take over, and freezing it costs nothing.
3. It freezes the standby, reads its revision, and scans the rest. Only then does it save the file.
4. `retire` freezes the source after its epoch, and ends only when the scan is complete. Its message names a write that
   came after the gate, or says that the source could not be checked. `cancel` asks for no erasure, and freezes nothing.

**A late alarm** was why this had been rejected before: it has no condition, and would stop the restored cluster. Each
freeze now opens a connection that is never replaced, reads the cluster's id and link on it, and sends the alarm on it.
A restore ends the process, and so the connection. v2 compares its keyspace id, which each import changes. It accepts the
command only from an operator, and only for an import without a link.

The frozen source also stops its own compactions and expiries, which had caused a false quarantine after the retire.

## Evidence

The simulation checks for an erasure at the moment of the restore, and after the retire. It aims writes at both gaps, and
runs a second `snapshot` that is paused at a random point. Five mutations cover the rules. `freeze_test.go` runs on real
members and v2 nodes, and its writes succeeded before the change.

The first version of `retire` waited only for a healthy source. With just its leader killed or paused, it ended unchecked
in under a second, 4 times of 4. It now waits up to 10 s in any case. Sending the freeze meanwhile was dropped: a call
in progress at the timeout froze a source that the operator had just restarted, after the report that it had not.

## What remains

- `--destroyed` is the operator's statement, and a first seed does not need it for a target that has never followed.
- A frozen member fails `/health`, and its clients get `etcdserver: corrupt cluster`. `etcdctl alarm disarm` ends that.
- Before 3.6, a `NOSPACE` alarm that is raised later replaces the refusal of deletes (recalled from etcd's source, not
  tested). That takes a frozen cluster at its quota.

## An older standby

**Wrong guess:** that 3.4 and 3.5 cannot start from a snapshot of 3.7, as the manual said. 3.4.23 and 3.5.36 both restored
one and served its key. etcd does not support that, so `snapshot` refuses an older standby that answers, before it
changes anything. `--accept-older-standby` continues. The version of a destroyed cluster is unknown, so the instructions
name the required one.
