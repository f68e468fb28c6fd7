package testsupport

import "testing"

// SkipIfShort skips a test that starts real processes or takes many seconds, if the flag -short is set.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("-short skips the tests that start real processes or take many seconds")
	}
}

// GetSeedCount returns count, or a tenth of it, rounded up, if the flag -short is set.
func GetSeedCount(count uint64) uint64 {
	if testing.Short() {
		return (count + 9) / 10
	}
	return count
}
