// Package mutation checks that the tests can fail. It removes one safety mechanism
// at a time with a build overlay, so production code has no switch for it, and
// expects the simulation to report the damage:
//
//	go test -tags mutation ./test/mutation
//
// Without the tag, it checks only that each mutation still matches the source and passes the type checker.
//
// TestPowerLossCatchesRemovalOfEverySync removes each sync of the product code in turn, and expects a power-loss test
// to report damage. Add a new sync to its table syncSites.
package mutation
