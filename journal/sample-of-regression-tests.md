# Do the regression tests fail without their fixes?

One regression test had been found to check nothing. A model that had written none of them took the 712 regression tests that `journal/bugs` names and `3723a2d4` has. Of those, 395 exist at `b7bb8a53` and 317 do not.
It drew 15 of each from the sorted names, with Python's `random.Random(2027).sample`, undid each fix by hand in a `go test -overlay`, and read the failure.

**All 30 failed, each on the assertion of its bug.** With none of 30 passing, the share of tests that check nothing is below 10% with 95% confidence. Of a fix with several parts, only the listed one was undone.

| Test, from before `b7bb8a53` | Undone | Failure |
|---|---|---|
| `TestFailedSubmissionSaysWhetherItMayStillRun` | the warning | The error lacks it. |
| `TestRepeatedRunRepeatsTheLastBakeAfterADetach` | the move's and the bake's record; the latter alone | The run took 180 ms. |
| `TestDirectoryIsRefusedUnderAnotherClusterNameOrSize` | the comparison of the group | `Open` succeeds. |
| `TestAllClientsLeaveARepeatedlyPausedNode` | the share after pauses | No `ShouldLeave`. |
| `TestSpuriousRetransmissionsAreNoLoss` | the subtraction of duplicates | 5 segments count as lost. |
| `TestOnlyAStalledStandbyThatFillsTheDatabaseBlocks` | the verdict | The stalled standby does not block. |
| `TestPutsAreRefusedBeforeTheyFillTheDisk` | the limit from the disk's size | No put is refused. |
| `TestShortestClientv3LeaseOutlastsAStallOfTwoSeconds` | the minimum TTL | No renewal follows the stall. |
| `TestInitIsRefusedAfterAStepOfTheNextMigration` | the read of `EarlierEpoch` | `init` is allowed. |
| `TestProtocolViolationEndsTheConnectionWithItsCode` | the check for an idle stream | No GOAWAY. |
| `TestInitIsAllowedAfterAResumeUnderANewName` | the read of `IsEpochInherited` | `init` is refused. |
| `TestParseErrorsNameTheLineAndCause` | the resolution of merge keys | Both rows are accepted. |
| `TestScanDoesNotVisitOldDeletes` | the mask; its use by scans | 20,000 records for 1,250; 160 steps for 10. |
| `TestImportKeepsEveryRevisionAndLease` | the import's bump | The revision is 13. |
| `TestMoveOfAnotherGroupKeepsAFailingBake` | a pending bake for each group | The run ends as done. |

| Test, from after `b7bb8a53` | Undone | Failure |
|---|---|---|
| `TestOldReleaseGetsNoTransactionUnlessItsMigrationHasBegun` | the check of the release | The transaction is sent. |
| `TestWatchesSkipASecondarySessionOnThePausedNode` | the marking of secondary sessions | No other node serves in time. |
| `TestDebugListenerUsesThePlansCertificates` | the plan's certificates | The listener is refused. |
| `TestProgressRequestOutlastsANewWatchAtTheNextRevision` | the comparison with the latest revision | No progress response. |
| `TestOnlyASlowTransferProlongsTheIdleTimeout` | the transfer's margin | The watches move. |
| `TestCopyOfACancelledSourceNeedsANewID` | the cluster id of a claimed id | The id is usable on the copy. |
| `TestMigrationPolicyHidesClientValuesWithoutModifyingThem` | the hiding of values | The range and the watch have the value. |
| `TestRestoreWithEveryClockBehindOutranksAReportedRevision` | the reported revision | The bump is below it. |
| `TestStalledLeaderKeepsItsWritesButNotItsReadsAndWatches` | the cancellation of reads | The watch and the read time out. |
| `TestLivenessNeedsMostMembers` | the majority, in each direction | Two members are no quorum; one is. |
| `TestHeldRevocationsTakeNoSlotOfOtherWrites` | the revocations' own slots | The put is refused. |
| `TestPrimaryWithAnotherKeyspaceThanThePinRaisesAnAlert` | the check of the pin | No alert. |
| `TestPutWithoutRoomIsAdmittedOnlyToFreeWhatIsMissing` | the verdict | No put is admitted. |
| `TestLeaderKeepsItsCallsWhileItAppliesAfterItsFollower` | the case of an applying leader | It loses its calls. |
| `TestReplicationCallIsNotDecodedWithoutRoomForItsStructs` | the charge for decoding | The call succeeds. |

Three of these test only a pure function (`countLostSegments`, `IsBlockedByStandby` and `NeedsRevision`), so they would pass if its caller were removed. The bugs of the last two name a second test on real nodes, which was not run here.

## One suspected test was weak

`TestOutageOfTheNodesLimitsDialsOfALoadBalancer` passed without any backoff of the redials. Its client could reach the listed gateways, and the first answer of one ends the redials. It now has two more cases, and counts the load balancer's dials apart.

| Dials of the load balancer in 30 s, over all seeds | Gateways reachable | Unreachable | The load balancer is listed |
|---|---|---|---|
| The product | 2 | 7 to 8 | 7 to 8 |
| Without the backoff and the spread | 2 | **28 to 38** | **28 to 35** |
| Without the backoff | 2 | **10 to 14** | **10 to 13** |
| Without the spread | 2 | **9 to 10** | **9 to 10** |
| Without the end at another gateway's answer | **7 to 8** | 7 to 8 | 7 to 8 |

The new test fails for each of the four.
