package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueLongLeaseProlongsTheLockDelay(t *testing.T) {
	const longestTTL = time.Hour
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(s.newWrite(kv.Request{
		Grant: &kv.GrantRequest{ID: leaseID + 1, TTLSeconds: int64(longestTTL.Seconds())},
	}))
	s.takeOver(s.source, time.Minute)
	s.source.requireApply(s.newGrant())
	result := s.source.Apply(new(s.newWrite(kv.Request{Op: newLeasedPut("service")})))
	requireCode(t, result, kv.CodeLockDelay)
	testsupport.ExpectFailure(t, "bug-long-lease-blocks-locks", result.Error.RetryAfter >= 2*longestTTL,
		"a put with a new lease of 2 s is refused for %v", result.Error.RetryAfter)
}
