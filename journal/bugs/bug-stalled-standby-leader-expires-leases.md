# A stalled leader of the etcd standby expired every lease on the primary

**Found by** a model tester, with `tester-record/stalled-standby-leader-expires-leases`.

**Symptom.** In sync mode, a defragmentation of the standby's leader for 20 s ended 4 of 4 renewed leases of 10 s. Reads and writes went on.

**Cause.** A renewal goes to both clusters, and only a leader executes one. Since reads [leave a stalled leader](bug-stalled-leader-keeps-watches.md), the mirror showed no lag, so nothing detached the standby.

**Fix.** A gateway reports for how long its renewals have waited while the standby has completed none, and that counts as the mirror's lag. A step enters sync mode only after the standby's leader has answered a renewal.

**Wrong guess.** The report alone passed the script. In the simulation, the reattach then entered and left sync mode for as long as the stall lasted, and a lease was lost in one of those rounds.

**Cost.** A standby whose leader renews nothing for about 1 s is detached, although it replays. It needs a seed if its own leases expire meanwhile. The script's longest gap between two answered renewals was 4.6 s with the report alone, instead of 11 to 12 s.

**Tests.** `TestStandbyThatRenewsNothingIsDetached` and `TestShortOrAbandonedWaitOfARenewalCausesNoDetach` in `test/etcdmirror`.
