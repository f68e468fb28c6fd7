# Faults that an operator met by following the manual

**Found by** a model tester that knew only the manual.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A certificate with a byte order mark failed with `failed to find any PEM data`. | Only our own check of the blocks skipped the mark. | It is removed from the certificate and the key. | `TestIdentityFilesMayStartWithAByteOrderMark` |
| `recover --without-orchestrator` refused the surviving standby, without a way on. | [The rule](../recovery-rules.md) accepts only an unverified or fenced cluster, and nothing said so. | The message and the manual name the restart that makes it one. The rule is unchanged. | `TestRecoverWithoutOrchestratorSaysHowToUseARunningStandby` |
| A killed `snapshot` left a partial file under the final name. | It wrote in place. | It renames a temporary file, as `backup` does. A second tester found that an empty name then failed only after the seed had begun, so that is refused first. | `TestSnapshotRefusesAnEmptyFileNameBeforeItStartsASeed`; none for the kill |
| `init` in a promoted migration advised stopping the target, which was the live primary. | The text assumed a leftover cluster. | It says that the migration needs no `init`. | None |
| `etcdctl endpoint status` prints no revision, so the check before an import could not be made. | | The page names `-w fields`. | None |

Another tester saw clientv3 apply 21 to 32 of 40 writes twice behind HAProxy's HTTP/2, when the server evicted a connection whose clients had left 28 MB replies unread.
The proxy probably turns the lost connection into `REFUSED_STREAM`, which gRPC repeats. Plain etcd evicts nobody, because it has no bound on that memory. Without request ids no fix is known, so the manual names the trigger.
