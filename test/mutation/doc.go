// Package mutation checks that the tests can fail. It removes one safety mechanism
// at a time with a build overlay, so production code has no switch for it, and
// expects the simulation to report the damage:
//
//	go test -tags mutation ./test/mutation
package mutation
