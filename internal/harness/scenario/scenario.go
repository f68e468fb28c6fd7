// Package scenario parses and validates the YAML files that `cutover bench` runs.
package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

// Scenario is a workload, a sequence of migration steps and the pass criteria.
type Scenario struct {
	SiteCount Count `yaml:"site_count"`
	// IsStockEtcd makes both clusters unmodified etcd.
	IsStockEtcd bool `yaml:"stock_etcd"`
	// RestoreDelay is the time from the end of each snapshot of stock etcd to its restore.
	RestoreDelay Seconds `yaml:"restore_delay_s"`
	// GatewayCount is the number of dedicated gateways at each site.
	GatewayCount Count `yaml:"gateway_count"`
	// CompactionInterval is 0 for no periodic compaction.
	CompactionInterval Seconds              `yaml:"compaction_interval_s"`
	Keyspaces          map[string]*Keyspace `yaml:"keyspaces"`
	Groups             map[string]*Group    `yaml:"groups"`
	Steps              []Step               `yaml:"steps"`
	Limits             Limits               `yaml:"limits"`
	// Plan holds settings that are copied into the plan file.
	Plan plan.Settings `yaml:"plan"`

	// KeyspaceNames and GroupNames list the keys of the two maps in file order.
	KeyspaceNames []string `yaml:"-"`
	GroupNames    []string `yaml:"-"`
}

// Keyspace is a set of keys. Key i is /<name>/<i mod PrefixCount>/<i>.
type Keyspace struct {
	KeyCount    Count `yaml:"key_count"`
	PrefixCount Count `yaml:"prefix_count"`
	// ValueBytes maps a value size to its relative weight.
	ValueBytes   map[Count]float64 `yaml:"value_bytes"`
	ZipfExponent float64           `yaml:"zipf_exponent"`

	// HoldsLocks is true if a lock operation uses the keyspace, which is then not preloaded.
	HoldsLocks bool `yaml:"-"`
}

// Group is a set of clients that move together. Rates and counts are totals for one site.
type Group struct {
	Client      ClientKind `yaml:"client"`
	ClientCount Count      `yaml:"client_count"`
	// IsDirect makes the clients connect to the nodes, even if the site has dedicated gateways.
	IsDirect bool `yaml:"direct"`
	// RequestTimeout is the deadline of each arrival's read or write, or 0 for none.
	RequestTimeout Seconds `yaml:"request_timeout_s"`
	// ClientLifetime is the mean of an exponential distribution, or 0 for unlimited.
	ClientLifetime Seconds     `yaml:"client_lifetime_s"`
	Operations     []Operation `yaml:"operations"`
	Watches        []Watch     `yaml:"watches"`
	Leases         []Lease     `yaml:"leases"`
}

// ClientKind names the client that a Group uses.
type ClientKind string

// The client kinds.
const (
	ClientLibrary ClientKind = "library"
	// ClientEtcd is stock clientv3.
	ClientEtcd ClientKind = "etcd"
)

// GetRoutedGroup returns the group whose route at site moves the clients of name, which may be AllGroups.
func (s *Scenario) GetRoutedGroup(name string, site plan.Site) string {
	hasRule := slices.ContainsFunc(site.EtcdGroups, func(rule plan.EtcdGroup) bool { return rule.Group == name })
	if group := s.Groups[name]; group != nil && group.Client == ClientEtcd && !hasRule {
		return kv.GatewayGroup
	}
	return name
}

// SetClient makes every group use kind.
func (s *Scenario) SetClient(kind ClientKind) error {
	if kind != ClientLibrary && kind != ClientEtcd {
		return fmt.Errorf("the client must be %s or %s, got %q", ClientLibrary, ClientEtcd, kind)
	}
	if s.IsStockEtcd && kind != ClientEtcd {
		return fmt.Errorf("the client must be %s, because the scenario sets stock_etcd", ClientEtcd)
	}
	for _, group := range s.Groups {
		group.Client = kind
	}
	return nil
}

// HasDirectEtcdClients reports whether stock clients use the source's addresses.
func (s *Scenario) HasDirectEtcdClients() bool {
	return slices.ContainsFunc(s.GroupNames, func(name string) bool {
		return s.Groups[name].Client == ClientEtcd && (s.GatewayCount == 0 || s.Groups[name].IsDirect)
	})
}

// OperationType names what an Operation sends.
type OperationType string

// The operation types.
const (
	Get    OperationType = "get"
	Range  OperationType = "range"
	Put    OperationType = "put"
	CAS    OperationType = "cas"
	Delete OperationType = "delete"
	Lock   OperationType = "lock"
)

// Operation is a Poisson stream of requests.
type Operation struct {
	Type      OperationType `yaml:"type"`
	Keyspace  string        `yaml:"keyspace"`
	Rate      float64       `yaml:"rate_per_s"`
	BatchSize Count         `yaml:"batch_size"`
	// Duration is how long a lock is held.
	Duration Seconds `yaml:"duration_s"`
}

// Scope names the keys that a Watch covers.
type Scope string

// The scopes.
const (
	ScopeKey      Scope = "key"
	ScopePrefix   Scope = "prefix"
	ScopeKeyspace Scope = "keyspace"
)

// Watch is a set of open watches.
type Watch struct {
	Keyspace   string `yaml:"keyspace"`
	Scope      Scope  `yaml:"scope"`
	WatchCount Count  `yaml:"watch_count"`
	// MaxEventRate is the consumption rate of each watch, or 0 for unlimited.
	MaxEventRate float64 `yaml:"max_events_per_s"`
}

// Lease is a set of leases that own one key each.
type Lease struct {
	Keyspace   string  `yaml:"keyspace"`
	LeaseCount Count   `yaml:"lease_count"`
	TTL        Seconds `yaml:"ttl_s"`
}

// Limits are the pass criteria. A nil limit is not checked.
type Limits struct {
	history.Limits       `yaml:",inline"`
	MaxLeaderChangeCount *Count `yaml:"max_leader_change_count"`
}

// Seconds is a duration in seconds.
type Seconds float64

// Duration converts s to a time.Duration.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// GetLeaseCount returns the total number of the group's leases.
func (g *Group) GetLeaseCount() int {
	total := 0
	for _, lease := range g.Leases {
		total += int(lease.LeaseCount)
	}
	return total
}

// Scale returns a copy of s whose key, client, watch, lease and core counts (rounded
// up), operation rates, bandwidths and retention limit are multiplied by factor.
// A factor above 1 also multiplies the prefix counts. A prefix then keeps its rate of changes,
// so the deliveries to prefix watches grow with factor, not with its square.
func (s *Scenario) Scale(factor float64) (*Scenario, error) {
	if err := checkScale(s, factor); err != nil {
		return nil, err
	}
	scaled := *s
	if limit := s.Plan.RetentionBytes; limit != nil {
		scaled.Plan.RetentionBytes = new(int64(math.Ceil(float64(*limit) * factor)))
	}
	scaled.Keyspaces = make(map[string]*Keyspace, len(s.Keyspaces))
	for name, original := range s.Keyspaces {
		keyspace := *original
		keyspace.KeyCount = keyspace.KeyCount.scale(factor)
		keyspace.PrefixCount = keyspace.PrefixCount.scale(max(1, factor))
		scaled.Keyspaces[name] = &keyspace
	}
	scaled.Groups = make(map[string]*Group, len(s.Groups))
	for name, original := range s.Groups {
		group := *original
		group.ClientCount = original.ClientCount.scale(factor)
		group.Operations = slices.Clone(original.Operations)
		group.Watches, group.Leases = slices.Clone(original.Watches), slices.Clone(original.Leases)
		for i := range group.Operations {
			group.Operations[i].Rate *= factor
		}
		for i := range group.Watches {
			group.Watches[i].WatchCount = group.Watches[i].WatchCount.scale(factor)
		}
		for i := range group.Leases {
			group.Leases[i].LeaseCount = group.Leases[i].LeaseCount.scale(factor)
		}
		scaled.Groups[name] = &group
	}
	scaled.Steps = slices.Clone(s.Steps)
	for index := range scaled.Steps {
		events := slices.Clone(s.Steps[index].Events)
		for i := range events {
			events[i].CoreCount = events[i].CoreCount.scale(factor)
			events[i].MegabitsPerSecond *= factor
		}
		scaled.Steps[index].Events = events
	}
	return &scaled, nil
}

// scale rounds up, but not for the representation error of factor: 100 * 0.07 is 7.
func (c Count) scale(factor float64) Count {
	return Count(math.Ceil(float64(c) * factor * (1 - 1e-12)))
}
