package store

// The fault points of a node; see package fault.
const (
	// PointTransitionProposed follows the proposal of an epoch change.
	PointTransitionProposed = "node.transition_proposed"
	// PointEpochApplied follows the application of an epoch change, on either cluster.
	PointEpochApplied = "node.epoch_applied"
	// PointAwaitingVisibility is reached by a committed write that the standby has not confirmed.
	PointAwaitingVisibility = "node.awaiting_release"
	// PointSeedChunkRead and PointSeedChunkStaged follow each chunk of a seed but the first.
	PointSeedChunkRead   = "node.seed_chunk_read"
	PointSeedChunkStaged = "node.seed_chunk_staged"
	// PointSeedStaged follows the last chunk, before the seed is completed in the log.
	PointSeedStaged = "node.seed_staged"
)
