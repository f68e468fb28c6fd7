# Detecting an etcd primary that restarts from older data

## Problem

A primary on reverted disks has a valid epoch key. Gateways served it, so 20 acknowledged writes vanished although the
standby held them, and the mirror would have continued on another history.

## Witnesses

A `protocol.Witness` is an epoch, a revision and one recent event. It applies only to a read that began after it.

| Witness | Checked by |
|---|---|
| The standby's epoch, cursor and last replayed event | a starting gateway, and a bridge after each error |
| The standby's epoch and cursor | every poll of a gateway or an orchestrator |
| A running gateway's epoch, highest released revision and last watched event | that gateway |
| The epoch and revision that an orchestrator replica or a bridge has last read from a primary outside sync mode | that process, at its next read |

A primary is reverted if its epoch or revision is lower, or if a read of the event's key contradicts the event. v2 bumps
its revision at a restart, so there the witness's revision must not be inside a gap. A revert needs a restart, which
fails a poll. A gateway therefore sends nothing from a failed poll until it has checked again, and also compares each
response's revision, in case it was paused.

## Options

| Option | Result |
|---|---|
| Compare revisions only | Expiries and direct writes pass the witness within seconds. |
| Remember the verdict in each gateway | A restart forgets it, and the orchestrator would seed over the only current copy. |
| A read at the released revision inside each fence | Atomic, but it takes one of the client's operations, and a historical read for each write. |
| A separate key as the mark | No fence compares it, and v0.3.0 ignores it. |
| **Overwrite the epoch key with a value of another size** | Every fence fails, in both releases. The current disks lack the mark, so their return ends it. |

A marked target in sync mode gets the usual forced rollback, which loses nothing. A marked async primary raises
`restore_needed`, and causes no detach or seed.

## Wrong guesses

- I took every branch of v2's lineage for a gap up to its id. An import starts a branch without a bump, so each ordinary
  restart of the target was marked. `TestRestartOfV2PrimaryEndsTheLinkAndNoWatch` caught that.
- A witness first counted against any later primary. But a takeover drops revisions that were never visible, and a
  repaired cursor can name one. It now counts only up to its own tenure.
- The bridge first read the standby's event whenever it opened the mirror. A watch from an old revision takes etcd
  100 ms, which each change of the sending bridge would have added to a write's delay.

## Cost and limits

After a failed poll of the primary, calls wait for the next poll, 50 ms later, and two reads. A bridge takes 100 ms
longer after an error. These follow from the intervals, and were not measured.

The orchestrator's and the bridges' own reads were added later: the test of the case "without a witness" had left them running. They have no event, so they miss a history that
passes their revision before their next read, and a starting gateway may serve until then. They do not count in transparent mode, where a restore of etcd is no business of a migration.

There is no witness if all these processes restart while the standby is down, behind the lost writes or not yet seeded:
nothing then differs from a history without those writes. One event is a sample, so it can miss a history that has passed
the witness: if that has the same event, or is compacted there and lacks the event's key. A restore with `etcdutl
--bump-revision --mark-compacted` is such a history.
