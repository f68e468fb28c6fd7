package plan

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
)

// fieldPath is a list of mapping keys and sequence indexes.
type fieldPath []string

func (p fieldPath) appendKey(key string) fieldPath { return append(slices.Clip(p), key) }

func (p fieldPath) appendIndex(index int) fieldPath { return p.appendKey(strconv.Itoa(index)) }

func (p fieldPath) String() string { return strings.Join(p, ".") }

type fieldError struct {
	path    fieldPath
	message string
}

func (e *fieldError) Error() string { return e.path.String() + ": " + e.message }

// validator keeps the first error that its checks find.
type validator struct {
	first     *fieldError
	addresses map[string]fieldPath
}

// Validate returns an error that names the first missing or contradictory field.
func (p *Plan) Validate() error {
	if invalid := p.findInvalidField(); invalid != nil {
		return invalid
	}
	return nil
}

func (p *Plan) findInvalidField() *fieldError {
	v := validator{addresses: map[string]fieldPath{}}
	v.require(p.Format == 0 || p.Format == FormatVersion, fieldPath{"format"},
		"format %d is not supported; this release reads format %d", p.Format, FormatVersion)
	v.checkAddresses(fieldPath{"orchestrators"}, p.Orchestrators)
	v.require(len(p.Sites) > 0, fieldPath{"sites"}, "at least one site is required")
	siteNames := map[string]bool{}
	for index, site := range p.Sites {
		path := fieldPath{"sites"}.appendIndex(index)
		v.checkName(path.appendKey("name"), site.Name, siteNames)
		v.checkSite(path, site)
	}
	v.checkSettings(p.Settings)
	return v.first
}

func (v *validator) require(condition bool, path fieldPath, format string, arguments ...any) {
	if !condition && v.first == nil {
		v.first = &fieldError{path: path, message: fmt.Sprintf(format, arguments...)}
	}
}

func (v *validator) checkName(path fieldPath, name string, used map[string]bool) {
	v.require(name != "", path, "a name is required")
	v.require(!used[name], path, "the name %q is used twice", name)
	used[name] = true
}

func (v *validator) checkGroupName(path fieldPath, name string, used map[string]bool) {
	v.checkName(path, name, used)
	err := kv.ValidateGroupName(name)
	v.require(err == nil, path, "%v", err)
}

func (v *validator) checkAddress(path fieldPath, address string) {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	v.require(host != "" && err == nil && port > 0, path, "expected host:port, got %q", address)
	earlier, used := v.addresses[address]
	v.require(!used, path, "the address %s is also used by %s", address, earlier)
	v.addresses[address] = path
}

func (v *validator) checkAddresses(path fieldPath, addresses []string) {
	v.require(len(addresses) > 0, path, "at least one address is required")
	for index, address := range addresses {
		v.checkAddress(path.appendIndex(index), address)
	}
}

func (v *validator) checkCluster(path fieldPath, cluster Cluster, names map[string]bool) {
	v.checkName(path.appendKey("name"), string(cluster.Name), names)
	v.require(slices.Contains([]codec.Format{codec.V1, codec.V2, codec.Etcd}, cluster.Version),
		path.appendKey("version"), "expected v1, v2 or etcd")
	v.checkAddresses(path.appendKey("endpoints"), cluster.Endpoints)
	v.checkEtcdCluster(path, cluster)
}

func (v *validator) checkSite(path fieldPath, site Site) {
	clusterNames := map[string]bool{}
	if site.HasSource() {
		v.checkCluster(path.appendKey("source"), site.Source, clusterNames)
	} else {
		v.require(site.Target.Version != codec.Etcd, path.appendKey("source"),
			"it is required with a target of version etcd")
		v.require(len(site.Bridges) == 0, path.appendKey("source"),
			"it is required with bridges; after a retire omit both, and list the bridges' gateways under gateways")
	}
	v.checkCluster(path.appendKey("target"), site.Target, clusterNames)
	v.checkEtcdSite(path, site)

	v.require(len(site.Bridges) > 0 || !site.HasSource(), path.appendKey("bridges"), "at least one bridge is required")
	bridgeNames := map[string]bool{}
	for index, bridge := range site.Bridges {
		bridgePath := path.appendKey("bridges").appendIndex(index)
		v.checkName(bridgePath.appendKey("name"), bridge.Name, bridgeNames)
		if site.IsEtcd() {
			continue
		}
		v.checkAddress(bridgePath.appendKey("source_relay"), bridge.SourceRelay)
		v.checkAddress(bridgePath.appendKey("target_relay"), bridge.TargetRelay)
		if bridge.Gateway != "" {
			v.checkAddress(bridgePath.appendKey("gateway"), bridge.Gateway)
		}
	}

	v.checkGateways(path.appendKey("gateways"), site.Gateways, bridgeNames)
	v.checkEtcdGroups(path.appendKey("etcd_groups"), site)
	groupNames := map[string]bool{}
	for index, group := range site.Groups {
		groupPath := path.appendKey("groups").appendIndex(index)
		v.checkGroupName(groupPath, group, groupNames)
		v.require(group != kv.GatewayGroup || len(site.ListGateways()) > 0, groupPath,
			"the name %q is reserved for gateways, and the site has none", group)
	}
}

type number interface{ ~int | ~int64 | ~float64 }

func checkNumber[T number](v *validator, value *T, path ...string) {
	v.require(value == nil ||
		*value >= 0 && float64(*value) < 1<<62, path, "expected a finite value that is not negative")
}

// Validate returns an error that names the first invalid field.
func (s Settings) Validate() error {
	var v validator
	v.checkSettings(s)
	if v.first != nil {
		return v.first
	}
	return nil
}

func (v *validator) checkSettings(s Settings) {
	checkNumber(v, s.Gates.MaxLag, "gates", "max_lag")
	checkNumber(v, s.Gates.MaxErrorRate, "gates", "max_error_rate")
	checkNumber(v, s.Gates.MaxLeaseExpiryRate, "gates", "max_lease_expiry_rate")
	loss := s.Gates.GetMaxClientLoss()
	v.require(loss >= 0 && loss <= 1, fieldPath{"gates", "max_client_loss"}, "expected a share from 0 to 1, got %g",
		loss)
	v.checkHooks(fieldPath{"hooks"}, s.Hooks)
	checkNumber(v, s.Gates.RollbackAfter, "gates", "rollback_after")
	checkNumber(v, s.Pace.ClientsPerSecond, "pace", "clients_per_second")
	checkNumber(v, s.Pace.FenceTimeout, "pace", "fence_timeout")
	checkNumber(v, s.BakeTime, "bake_time")
	checkNumber(v, s.RetentionBytes, "retention_bytes")
	v.require(s.RetentionBytes == nil || *s.RetentionBytes > 0, fieldPath{"retention_bytes"},
		"at 0 the first write would break the link; expected a positive size, or omit the field")
	if rate, path := s.Pace.ClientsPerSecond, (fieldPath{"pace", "clients_per_second"}); rate != nil {
		v.require(!s.Pace.Unpaced || *rate == 0, path, "it contradicts pace.unpaced; remove one of them")
		v.require(s.Pace.Unpaced ||
			*rate > 0, path, "at 0 no client would move; expected at least 1, or omit the field")
	}
}
