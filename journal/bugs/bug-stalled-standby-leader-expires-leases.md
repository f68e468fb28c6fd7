# A stalled leader of the etcd standby expired every lease on the primary

**Found by** a model tester, with `tester-record/stalled-standby-leader-expires-leases`.

**Symptom.** In sync mode, a defragmentation of the standby's leader for 20 s ended 4 of 4 renewed leases of 10 s. Reads and writes went on.

**Cause.** A renewal goes to both clusters, and only a leader executes one. Since reads [leave a stalled leader](bug-stalled-leader-keeps-watches.md), the mirror showed no lag, so nothing detached the standby.

**Fix.** A gateway reports for how long its renewals have waited while the standby has completed none, and that counts as the mirror's lag. A step enters sync mode only after the standby's leader has answered a renewal.

**Wrong guess.** The report alone passed the script. In the simulation, the reattach then entered and left sync mode for as long as the stall lasted, and a lease was lost in one of those rounds.

**A bug of that fix,** which another model tester found: when one gateway's cut from the standby ended, its whole wait counted as lag, and 6 of 16 cuts caused a detach. A wait now counts only from 2 s after that gateway last had no contact.

**Another,** from a third tester: with 40% loss on one gateway's link to only the standby's leader, 5 of 11 rounds caused a detach. A wait now also counts only since the standby last completed any gateway's renewal (`TestOneGatewaysSlowLinkToTheLeaderCausesNoDetach`).
If no other gateway renews meanwhile, nothing tells that link from a stalled leader, and the detach remains. Kills of that leader caused none in 20 rounds.

**Cost.** A standby whose leader renews nothing for about 1 s is detached, although it replays. It needs a seed if its own leases expire meanwhile. The script's longest gap between two answered renewals is 3.4 s instead of 11 to 12 s.

**Tests.** `TestStandbyThatRenewsNothingIsDetached`, `TestEndOfOneGatewaysCutCausesNoDetach` and `TestShortOrAbandonedWaitOfARenewalCausesNoDetach` in `test/etcdmirror`.
