// Package knownissues holds only tests: one script on real processes for each known issue of the README, which is expected to fail.
package knownissues
