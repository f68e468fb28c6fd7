package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const manifestFileName = "manifest.json"

// Manifest is what the harness knows about a run. It is saved once, at the end.
type Manifest struct {
	// Version is set by Save.
	Version   int       `json:"version"`
	Keyspaces Keyspaces `json:"keyspaces"`
	Sites     []Site    `json:"sites"`
	// ShardCount is the number of Writers, the harness's included. Their shard
	// numbers are 0 to ShardCount-1, so that a missing file is noticed.
	ShardCount int `json:"shard_count"`
	// ClockError bounds the difference between the clocks of any two shards.
	// It is 0 if all of them ran on one machine.
	ClockError time.Duration `json:"clock_error_ns"`
	// LoadStart and LoadEnd bound the arrivals. Requests scheduled outside them are
	// checked against the invariants, but not against the limits.
	LoadStart time.Time `json:"load_start"`
	LoadEnd   time.Time `json:"load_end"`
	// Steps are the steps that were started, in order.
	Steps  []Step  `json:"steps"`
	Events []Event `json:"events"`
	// HasUnknownFaults is true if the operator has declared faults that Events lacks.
	HasUnknownFaults bool   `json:"has_unknown_faults,omitempty"`
	Limits           Limits `json:"limits"`
	// Violations are the failures that only the harness can see, such as a scan that
	// it could not complete. They are part of the verdict.
	Violations []Violation `json:"violations,omitempty"`
}

// Site is one independent keyspace.
type Site struct {
	Name string `json:"name"`
	// StartRevision is the revision before the first recorded write, at which the
	// keyspaces were empty. 0 means 1, the revision of an empty store.
	StartRevision kv.Revision `json:"start_revision"`
	// ReservedRevisions holds, as inclusive ranges, the revisions in which an unmodified etcd cluster
	// changed only reserved keys, according to a watch of the cluster itself. Clients see no event in them.
	ReservedRevisions [][2]kv.Revision `json:"reserved_revisions,omitempty"`
}

// Step is one step of the scenario, over all sites.
type Step struct {
	Action string    `json:"action"`
	Target string    `json:"target,omitempty"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// Timeout is 0 for a wait step.
	Timeout time.Duration `json:"timeout_ns,omitempty"`
	// Error is empty if the step completed.
	Error string `json:"error,omitempty"`
}

// Event is one event of the scenario, with the times at which it really started and ended.
type Event struct {
	Action string    `json:"action"`
	Target string    `json:"target,omitempty"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// OpensFaultWindow is true for an event on a process or on cluster_link, and for a bulk_delete. The
	// checker adds the 5 s after End. The window is on the first site, or on all
	// sites if Target is "orchestrator".
	OpensFaultWindow bool `json:"opens_fault_window"`
	// IsOverload is true for a burst that is meant to exceed capacity. Until 5 s after End, the latency
	// and failed-read limits leave out the group Target at the first site.
	IsOverload bool `json:"is_overload,omitempty"`
}

func (e Event) hitsSite(index int) bool {
	return e.OpensFaultWindow && (index == 0 || e.Target == "orchestrator")
}

// Limits are a scenario's pass criteria. A nil field sets no limit.
type Limits struct {
	MaxWriteLatencyMS      *float64 `json:"max_write_latency_ms,omitempty" yaml:"max_write_latency_ms"`
	P99WriteLatencyMS      *float64 `json:"p99_write_latency_ms,omitempty" yaml:"p99_write_latency_ms"`
	MaxReadLatencyMS       *float64 `json:"max_read_latency_ms,omitempty" yaml:"max_read_latency_ms"`
	MaxStalenessMS         *float64 `json:"max_staleness_ms,omitempty" yaml:"max_staleness_ms"`
	MaxFaultLatencyMS      *float64 `json:"max_fault_latency_ms,omitempty" yaml:"max_fault_latency_ms"`
	MaxLeaseExpiryDelayMS  *float64 `json:"max_lease_expiry_delay_ms,omitempty" yaml:"max_lease_expiry_delay_ms"`
	MaxCompactedWatchCount *int     `json:"max_compacted_watch_count,omitempty" yaml:"max_compacted_watch_count"`
	// With MaxFailedWriteCount, a write that fails in a fault window counts as a wait until its failure, not for ever.
	MaxFailedWriteCount *int `json:"max_failed_write_count,omitempty" yaml:"max_failed_write_count"`
}

// Save writes m into the history in directory.
func (m *Manifest) Save(directory string) error {
	m.Version = formatVersion
	if err := m.validate(); err != nil {
		return fmt.Errorf("save history manifest: %w", err)
	}
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, manifestFileName),
		appendChecksum(bytes.TrimSuffix(data, []byte("\n}"))), 0o600)
}

// checksumPrefix begins the last field of a manifest, which is the CRC-32C of the bytes before checksumPrefix.
const checksumPrefix = ",\n  \"checksum\": "

// appendChecksum returns a complete manifest. fields is a JSON object without its closing brace.
func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(bytes.Clone(fields), "%s%d\n}\n", checksumPrefix, crc32.Checksum(fields, checksumTable))
}

func loadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a history directory: %w", directory, err)
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := manifest.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	fields, _, hasChecksum := bytes.Cut(data, []byte(checksumPrefix))
	if (hasChecksum || manifest.Version > firstFormatVersion) && !bytes.Equal(data, appendChecksum(fields)) {
		return nil, fmt.Errorf("%s: checksum mismatch; the file was damaged or edited", path)
	}
	return &manifest, nil
}

// maxLoadDuration bounds the memory of the per-second timeline.
const maxLoadDuration = 30 * 24 * time.Hour

// maxReservedRevision keeps the sum of the ranges' lengths far from overflow. It exceeds a revision bump of a v2
// target.
const maxReservedRevision = 1 << 53

func (m *Manifest) validate() error {
	switch err := checkFormatVersion(m.Version); {
	case err != nil:
		return err
	case len(m.Sites) == 0:
		return errors.New("sites is empty")
	case len(m.Keyspaces) > MaxKeyspaceCount:
		return fmt.Errorf("%d keyspaces exceed the limit of %d", len(m.Keyspaces), MaxKeyspaceCount)
	case m.ShardCount < 1 || m.ShardCount > MaxShardCount:
		return fmt.Errorf("shard_count is %d; expected 1 to %d", m.ShardCount, MaxShardCount)
	case m.ClockError < 0:
		return fmt.Errorf("clock_error_ns is negative: %d", m.ClockError)
	case m.LoadEnd.Before(m.LoadStart) || m.LoadEnd.Sub(m.LoadStart) > maxLoadDuration:
		return fmt.Errorf("load_end is %v after load_start; expected 0 to %v", m.LoadEnd.Sub(m.LoadStart),
			maxLoadDuration)
	}
	for _, site := range m.Sites {
		for _, bounds := range site.ReservedRevisions {
			if bounds[0] < 1 || bounds[1] < bounds[0] || bounds[1] > maxReservedRevision {
				return fmt.Errorf("reserved_revisions has the range %v; expected 1 <= first <= last <= %d", bounds,
					maxReservedRevision)
			}
		}
	}
	for _, keyspace := range m.Keyspaces {
		if keyspace.PrefixCount == 0 {
			return fmt.Errorf("keyspace %q has prefix_count 0", keyspace.Name)
		}
	}
	return nil
}
