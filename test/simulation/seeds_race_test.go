//go:build race

package simulation

// defaultSeedCount is low because the race detector slows a seed, which is single-threaded, about tenfold.
const defaultSeedCount = 60
