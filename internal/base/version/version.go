// Package version numbers what the builds of one product version, v1 or v2, can store, send and apply.
// CONTRIBUTING.md says when Current must be raised.
package version

import "fmt"

// Number is a feature version. A build supports each one from Oldest to its Current.
type Number uint32

const (
	// Version2 is that of stored data that names none. Its rules apply only while such a log is replayed.
	Version2 Number = 2
	// Version3 is that of release v0.2.0.
	Version3 Number = 3
	// Version4 has the rules that docs/upgrades.md lists for it.
	Version4 Number = 4
	// Version5 has the rules that docs/upgrades.md lists for it.
	Version5 Number = 5
	// Oldest is the lowest version at which a cluster serves, and the lowest build that a process talks to.
	Oldest = Version3
	// Current is the version of this build.
	Current Number = 5
)

// CheckSupported returns an error if subject needs a newer build than this one.
func CheckSupported(subject string, required Number) error {
	if required > Current {
		return fmt.Errorf("%s needs feature version %d, but this build supports only version %d; upgrade this process",
			subject, required, Current)
	}
	return nil
}

// CheckPeer returns an error if peer, whose build supports up to supported, is older than required or than Oldest.
func CheckPeer(peer string, supported, required Number) error {
	switch {
	case supported < Oldest:
		return fmt.Errorf(
			"%s runs release v0.1.0 or another before v0.2.0, which this one does not talk to; upgrade it", peer)
	case supported < required:
		return fmt.Errorf("%s supports only feature version %d, but the cluster is at version %d; upgrade it", peer,
			supported, required)
	}
	return nil
}
