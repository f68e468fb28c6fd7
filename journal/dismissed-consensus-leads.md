# Three leads from reading that are not bugs

A model reviewer listed them, and a model checked them by reading only.

**`adoptEarlierProof` takes an index without its term.** A peer of feature version 2 sends none. Its proof says that a quorum of the current disks holds
that entry, so every leader that they elect holds the same entry at that index. A leader trusts the same number in that peer's stamps anyway.
The argument needs those disks to stay until the restart command. A second restore in that interval, in a partly upgraded cluster, has the guarantees of version 2.

**`fetchRequired` waits without a deadline.** The node cannot apply a seed's completion without the seed. A bridge completes a seed only once a quorum has
staged it, so some peer can supply it unless a majority of disks is lost. Meanwhile the node hands over leadership, and the wait ends with the process.
A deadline could only make it exit and wait again.

**`compareCopy` reuses a result for the same `End`.** The result says whether this cluster's history includes that fingerprint. Histories only grow, except through a seed
or a restore, and both replace `Control` together with the history. A stored `MatchUnknown` or an old `Acknowledged` can only make the orchestrator keep a copy.
