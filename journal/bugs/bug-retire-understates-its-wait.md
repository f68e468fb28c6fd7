# `retire` announced a wait of 10 s that could last 20 s

**Found by** a model reviewer of the manual.

**Cause.** [The longer wait for streams](bug-retire-needless-redials.md) left the progress message unchanged.

**Fix.** The message names the real bound, at no cost.

**Test.** `TestRetireWaitsWhileStreamsKeepLeaving`.
