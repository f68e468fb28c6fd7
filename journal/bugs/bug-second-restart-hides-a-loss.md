# A second restart hid a loss from the watermark

A standalone primary was reverted while the orchestrator was down. It resumed unaided, and took more writes than it had lost.
The returning orchestrator fenced it, as it should. With one more plain restart of the primary in between, it raised no alert, and the site continued.

The check looked only at the current branch. After the second restart that branch begins beyond the watermark, and the one that proves the loss is its parent.

The check now takes the branch whose revisions span the watermark's. It proves nothing if the lineage has dropped that branch's successor, which might be the spanning one:
a false loss would fence the only copy. It applies to fenced and unproven copies too, so the alert keeps naming the loss after the fence.
`TestWatermarkIsComparedWithTheBranchThatSpansIt` has the cases.

The first version also counted the unreleased jump of an unproven cluster. It then overlapped the comparison of the copy's end, and the simulation no longer noticed that comparison's removal.
