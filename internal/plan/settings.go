package plan

import (
	"cmp"
	"time"
)

// DefaultRetentionBytes is the default of Settings.RetentionBytes. The orchestrator raises this value, and no other,
// with the write rate.
const DefaultRetentionBytes = 2 << 30

// Settings holds the optional fields of a plan. A nil field means its default, and 0 means 0.
// The values are never modified in place. No field is nil after ApplyDefaults, but MaxClientLoss, and ClientsPerSecond
// if Unpaced.
type Settings struct {
	Gates Gates `yaml:"gates,omitempty" json:"gates"`
	Pace  Pace  `yaml:"pace,omitempty" json:"pace"`
	// Hooks lists the outside checks.
	Hooks []Hook `yaml:"hooks,omitempty" json:"hooks,omitempty"`
	// BakeTime is how long run observes the site after each move and after the promote.
	BakeTime *time.Duration `yaml:"bake_time,omitempty" json:"bake_time_ns,omitempty"`
	// RetentionBytes bounds the changes that the primary keeps for the standby.
	RetentionBytes *int64 `yaml:"retention_bytes,omitempty" json:"retention_bytes,omitempty"`

	// AsyncReverseMirror detaches the source right after the promote, and reattaches it only for a rollback.
	// It saves each write the source's commit, and each read a round trip to the source. It is off because
	// the loss of the target then stops the site, and nothing can roll it back. Turn it on if the new version
	// is already trusted and the latency of sync mode is not acceptable. See journal/sync-mode.md.
	AsyncReverseMirror bool `yaml:"async_reverse_mirror,omitempty" json:"async_reverse_mirror"`
	// PromoteFirst makes run promote before the groups move. The target proves itself as the primary while the
	// clients are still on the source, and a moved group's writes are never forwarded. It is off because
	// every write depends on the new version, and pays for sync mode, from the start instead of after the last group.
	// Turn it on if the target's write path is a larger risk than its sessions. See journal/sync-mode.md.
	PromoteFirst bool `yaml:"promote_first,omitempty" json:"promote_first"`
}

// Gates holds the thresholds that refuse or pause a step.
type Gates struct {
	// MaxLag is the highest mirror lag at which clients or write authority move.
	MaxLag *time.Duration `yaml:"max_lag,omitempty" json:"max_lag_ns,omitempty"`
	// MaxErrorRate is the tolerated rise in failed requests per second.
	MaxErrorRate *float64 `yaml:"max_error_rate,omitempty" json:"max_error_rate,omitempty"`
	// MaxLeaseExpiryRate is the tolerated rise in lease expiries per second.
	MaxLeaseExpiryRate *float64 `yaml:"max_lease_expiry_rate,omitempty" json:"max_lease_expiry_rate,omitempty"`
	// MaxClientLoss is read with GetMaxClientLoss. Its default stays nil, because v0.2.0's orchestrator refuses the
	// field.
	MaxClientLoss *float64 `yaml:"max_client_loss,omitempty" json:"max_client_loss,omitempty"`
	// RollbackAfter is how long a move stays paused by a gate before its group is moved back.
	RollbackAfter *time.Duration `yaml:"rollback_after,omitempty" json:"rollback_after_ns,omitempty"`
}

const defaultMaxClientLoss = 0.5

// GetMaxClientLoss returns the share of a moved group's clients that may vanish.
func (g Gates) GetMaxClientLoss() float64 { return *cmp.Or(g.MaxClientLoss, new(defaultMaxClientLoss)) }

// Pace says how fast a group moves.
type Pace struct {
	// Unpaced admits all clients of a group at once.
	Unpaced          bool `yaml:"unpaced,omitempty" json:"unpaced"`
	ClientsPerSecond *int `yaml:"clients_per_second,omitempty" json:"clients_per_second,omitempty"`
	// FenceTimeout is how long the fence waits for clients after all were admitted.
	FenceTimeout *time.Duration `yaml:"fence_timeout,omitempty" json:"fence_timeout_ns,omitempty"`
}

// ApplyDefaults returns s with each nil field replaced by its default.
func (s Settings) ApplyDefaults() Settings {
	s.Gates.MaxLag = cmp.Or(s.Gates.MaxLag, new(500*time.Millisecond))
	s.Gates.MaxErrorRate = cmp.Or(s.Gates.MaxErrorRate, new(100.0))
	s.Gates.MaxLeaseExpiryRate = cmp.Or(s.Gates.MaxLeaseExpiryRate, new(100.0))
	if s.Gates.GetMaxClientLoss() == defaultMaxClientLoss {
		s.Gates.MaxClientLoss = nil
	}
	s.Gates.RollbackAfter = cmp.Or(s.Gates.RollbackAfter, new(15*time.Second))
	s.Pace.ClientsPerSecond = cmp.Or(s.Pace.ClientsPerSecond, new(4000))
	if s.Pace.Unpaced {
		s.Pace.ClientsPerSecond = nil
	}
	s.Pace.FenceTimeout = cmp.Or(s.Pace.FenceTimeout, new(10*time.Second))
	s.BakeTime = cmp.Or(s.BakeTime, new(5*time.Second))
	s.RetentionBytes = cmp.Or(s.RetentionBytes, new(int64(DefaultRetentionBytes)))
	return s
}

// OmitZeros returns s with each field that is 0 set to nil. In v0.1.0 a 0 selected the default.
func (s Settings) OmitZeros() Settings {
	omitZero(&s.Gates.MaxLag)
	omitZero(&s.Gates.MaxErrorRate)
	omitZero(&s.Gates.MaxLeaseExpiryRate)
	omitZero(&s.Gates.RollbackAfter)
	omitZero(&s.Pace.ClientsPerSecond)
	omitZero(&s.Pace.FenceTimeout)
	omitZero(&s.BakeTime)
	omitZero(&s.RetentionBytes)
	return s
}

func omitZero[T number](field **T) {
	if *field != nil && **field == 0 {
		*field = nil
	}
}
