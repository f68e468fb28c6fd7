package etcd

import (
	"errors"
	"fmt"
)

// ErrOldRelease marks a member that a gateway's calls can stop. See journal/bugs/bug-gateway-crashes-old-etcd.md.
var ErrOldRelease = errors.New("a cancelled read-only transaction can crash that release")

// releaseFix is the first patch release of 3.4 and of 3.5 with a fix that 3.6 has had from the start.
type releaseFix struct{ patchOf34, patchOf35 int }

var (
	// readOnlyTxnFix is etcd's pull requests 14900 and 14899. 3.5.7 also first allows such reads above the quota.
	readOnlyTxnFix = releaseFix{23, 7}
	// compactionFix is etcd's pull requests 19251 and 19249, which complete 18475 and 18474.
	compactionFix = releaseFix{36, 18}
)

// findUpgrade returns the first release with the fix that follows version, or "" if version has it.
// An unknown version lacks it.
func (f releaseFix) findUpgrade(version string) string {
	var minor, patch int
	_, err := fmt.Sscanf(version, "3.%d.%d", &minor, &patch)
	switch {
	case err != nil || minor < 4 || minor == 4 && patch < f.patchOf34:
		return fmt.Sprint("3.4.", f.patchOf34)
	case minor == 5 && patch < f.patchOf35:
		return fmt.Sprint("3.5.", f.patchOf35)
	}
	return ""
}

// hasCompactionBug reports whether a lagging watch of version may omit the deletes of the last compaction's revision.
func hasCompactionBug(version string) bool { return compactionFix.findUpgrade(version) != "" }

// checkRelease returns an error that matches ErrOldRelease if version precedes readOnlyTxnFix.
func checkRelease(version string) error {
	if upgrade := readOnlyTxnFix.findUpgrade(version); upgrade != "" {
		return fmt.Errorf("it runs etcd %q, and %w; install %s or later", version, ErrOldRelease, upgrade)
	}
	return nil
}
