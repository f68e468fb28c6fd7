# Failures of `cutover restore`

**Found by** a model tester that followed the manual on real processes.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `restore --from-data-dir` of a mounted volume, as the node's user: `lost+found: permission denied` | The command copied every subdirectory. | It copies only those that the store reads, so `corrupt-TIME` takes no space either. | `store` TestUncommittedWritesOfDirectoryGetNewRevisions |
| `restore` beside a cluster of v0.2.0 staged everything, and then advised a repetition after `malformed frame` | That release has no call for the restore's fence. | It is refused before anything changes. | `backup` TestUnsafeRestoreIsRefused |
| `restore --from-data-dir` of a directory whose log is a symbolic link to another disk: `readlink wal: invalid argument` | The copy could not read links. A copied link would have let it modify the original log. | It copies what a link in the directory's root refers to. | `store` TestUncommittedWritesOfDirectoryGetNewRevisions |
