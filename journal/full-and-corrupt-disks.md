# Full and corrupt data directories

## A corrupt directory

It was renamed to `DIR.corrupt-TIME`. systemd's `ProtectSystem=strict` makes the parent read-only, and a mount point cannot be renamed, so the node exited at each start.

| option | verdict |
|---|---|
| Change the units to use a subdirectory | Fixes no installed unit and no mount point. |
| Keep the data in `DIR/current`, and rename that | One atomic step, but every existing directory would have to be converted. |
| Move the entries into `DIR/corrupt.partial`, whose existence means "unfinished" | Chosen. Its final rename commits the replacement, after the damage mark is durable. |

Only the store's own entries move, because old copies are deleted and an operator's file must not go with them. Keeping the newest two copies
would let a disk that fails repeatedly push out the only one with data, so the largest earlier one stays. I decided against deleting copies on a
full disk: after a restore of the peers, a copy may hold writes that nothing else has.

## A full disk

Any `ENOSPC` ended the process. Garbage was deleted at 8 chunks a second, and the first write of the next start came sooner.

- My first plan let every write wait. That deadlocks: a base rewrite that does not fit keeps its chunks, and the log waits for their space. So
  chunks fail and are released, and only the log and roots wait.
- Deleting a v1 chunk frees nothing for the log, because bbolt never shrinks. Its free pages are now punched out. The lowest 16 stay, since a
  deletion is itself a commit. So do the first 4 KiB of each, since `Tx.Page` reads them through the mapping, and by my reading a full tmpfs would answer that with `SIGBUS`.
  That returns 7/8 of the space.
- Some file systems report `ENOSPC` only at the sync. A second sync would succeed without writing anything. Where the data is still in memory it
  is truncated and written again; a failed directory sync or bbolt meta page is permanent. The test that fails each sync in turn showed that the old code
  reported a repeated v2 root deletion as durable after its directory sync had failed.

Checked once by hand for each format, with real processes and a 64 MiB tmpfs mounted under a read-only parent: corrupt, rejoin, fill, restart while full, free, resume.

A node whose own log and checkpoint fill the disk stays full until someone adds space. A reserve file would not cover a checkpoint of unknown size.
