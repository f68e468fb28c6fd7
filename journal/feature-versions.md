# Feature versions, and what a node does with data that it cannot read

## Problem

Skipping unknown fields keeps an older replica running, and makes it wrong: it applies a command without the field, and its
state differs from its peers'. Only the other cluster compares digests, so nothing inside a cluster would notice. A bridge decodes and
re-encodes what it carries, so an older one strips the field on its way to the standby.

Also, v0.1.0 reported every decoding error as corruption, and a node with healthy peers answers corruption by discarding its copy. A build
that misreads a format misreads it on every node, so a rolling restart would erase them one after another.

## Who decides that a field may be used

| option | outcome |
|---|---|
| An operator's command, after the upgrade | Not built. Forgetting it is harmless, but running it early is not, so it needs the same check of every party. |
| The orchestrator | Not built. A standalone cluster has none. |
| Each proposer stamps its command with the version that it may use | Not built. Changes would need the stamp too, since a standby executes some operations again. |
| The primary's leader collects the builds' versions, and emits a change | Chosen (0dc6bec). Both clusters switch at one position of the stream, and checkpoints and seeds carry the result in `Control`. |

It needs no new message. Raft's handshake gives a node its peers' builds. `Confirm` returns the lowest of a cluster, and the bridge
that relays it lowers that to its own, so one `Confirm` through each relay covers everyone. A party that does not answer counts as 0.
The command names the seed for which it was checked, because a link that opens in between has other parties.

The number in the directory marker is the same number. It rises only with the replicated version, not when a newer build first
opens the directory, so a half-finished upgrade can be undone. The listeners read their minimum from it.

Gateways are counted as part of their bridge. After a retire they are plain clients, and pass on no field that they do not know.

**Not covered:** the orchestrators' own JSON log. Their Raft handshake has the versions (`GetSupportedVersion`), but no entry is gated on it.

## What went wrong

- An older bridge was at first only refused by the nodes. The test waited a minute for a line in its log, and none came: a refused
  call closes the connection, the status polls fail with it, and a bridge without statuses stays idle. It now exits with the cause.
- The design allowed refusing every v0.1.0 client. But on v1 its messages are still valid, and serving it costs one condition, an empty Accept.
  The released binary's `kv put`, `get`, `watch` and `lock` were run against a new node, and work.
- The v0.1.0 commands cannot be told from scripts that use the documented HTTP API, so the orchestrator does not refuse them. The nodes do.
- The new preambles have the lengths of the old ones. v0.1.0 reads a fixed number of bytes and prints them, so that text is its whole error message.

## Does the test notice?

`TestRollingUpgrade` builds a second binary with `go build -overlay`. Its added command field appends a suffix to each value.

| planted fault | result |
|---|---|
| the field takes effect without the gate | fails: a node holds `/load/1/5+next` at revision 45, during the mixed phase |
| the bridge does not lower `Confirm`'s version to its own | fails: the version rises while an older bridge runs |

## Undecodable is not corrupt

Corruption now means a failed checksum or a missing piece. Bytes with a valid checksum that do not decode, or a checkpoint whose digest
differs after loading, are `ErrUndecodable`: the node exits and keeps them. The digest case was the doubtful one, since bad memory
at the time of writing would cause it too. But a swapped field shows up in exactly that way, and an operator can wipe one node,
while nobody can restore five.
