package core

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// defaultRetentionTime of writes raise the default limit on retained changes. That outlasts a seed of 11 GiB at the
	// assumed rate.
	defaultRetentionTime = 5 * time.Minute
	// assumedSeedBytesPerSecond is what a link of 1 Gbit/s carries to each of three nodes, as one bridge's does.
	assumedSeedBytesPerSecond = 40 << 20
)

// getLinkRetentionBytes returns Link.RetentionBytes for a seed from primary.
// plannedBytes is the plan's retention_bytes, which follows the write rate only if it is the default.
func getLinkRetentionBytes(primary *replication.Status, plannedBytes int64) int64 {
	if plannedBytes != plan.DefaultRetentionBytes {
		return plannedBytes
	}
	return max(plannedBytes, primary.Retention.ChangeBytesPerSecond*int64(defaultRetentionTime/time.Second))
}

// retentionForecast compares how long a new link would last without a standby with how long its seed would take.
type retentionForecast struct {
	limitBytes int64
	// isLimitedByMemory means that limitBytes is Retention.NodeLimitBytes, which the plan cannot raise.
	isLimitedByMemory bool
	// duration is 0 if the node reports no writes.
	duration, seedDuration time.Duration
}

// isSufficient is false if the link would break before the end of the seed's copy.
func (f retentionForecast) isSufficient() bool {
	return f.duration == 0 || f.duration >= f.seedDuration
}

// forecastRetention describes a seed from primary. plannedBytes is the plan's retention_bytes.
func forecastRetention(primary *replication.Status, plannedBytes int64) retentionForecast {
	divide := func(byteCount, bytesPerSecond int64) time.Duration {
		const maxSeconds = 1e9
		return time.Duration(min(float64(byteCount)/float64(bytesPerSecond), maxSeconds) * float64(time.Second))
	}
	forecast := retentionForecast{
		limitBytes:   getLinkRetentionBytes(primary, plannedBytes),
		seedDuration: divide(primary.DataBytes, assumedSeedBytesPerSecond),
	}
	if limit := primary.Retention.NodeLimitBytes; limit > 0 && limit < forecast.limitBytes {
		forecast.limitBytes, forecast.isLimitedByMemory = limit, true
	}
	if rate := primary.Retention.ChangeBytesPerSecond; rate > 0 {
		forecast.duration = divide(forecast.limitBytes, rate)
	}
	return forecast
}

// describeShortage returns "" if f is sufficient.
func (f retentionForecast) describeShortage() string {
	if f.isSufficient() {
		return ""
	}
	remedy := "raise retention_bytes"
	if f.isLimitedByMemory {
		remedy = "give the primary's nodes more memory, of which they retain an eighth"
	}
	return fmt.Sprintf("the primary retains %s, which is %s of its writes, and a seed over 1 Gbit/s takes about %s; %s",
		FormatBytes(f.limitBytes), f.duration.Round(time.Second), f.seedDuration.Round(time.Second), remedy)
}
