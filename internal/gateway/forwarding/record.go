package forwarding

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// FileName is the file of a data directory that holds Config.Stored.
const FileName = "topology.json"

// record is all that a node needs in order to forward. It is stored outside the log, which a node without a quorum
// cannot extend.
type record struct {
	Keyspace kv.KeyspaceID
	Topology replication.Topology
	// PreviousGateways holds the addresses that the node used before those of Topology, until one of the latter has
	// answered. A plan can name gateways that never run, and only a gateway could tell the node of its correction.
	PreviousGateways []string
}

// recordFile is the content of FileName. Damage inside a string leaves valid JSON, and only a higher topology version
// would replace the record.
type recordFile struct {
	Keyspace         kv.KeyspaceID   `json:"keyspace"`
	Topology         json.RawMessage `json:"topology"`
	PreviousGateways []string        `json:"previous_gateways,omitempty"`
	// Checksum is nil in a file of v0.3.0.
	Checksum *uint64 `json:"checksum"`
}

func (f recordFile) computeChecksum() uint64 {
	return xxh3.HashSeed(append(slices.Clip(f.Topology), strings.Join(f.PreviousGateways, ",")...), uint64(f.Keyspace))
}

func encodeRecord(r record) ([]byte, error) {
	topology, err := json.Marshal(r.Topology)
	if err != nil {
		return nil, err
	}
	file := recordFile{Keyspace: r.Keyspace, Topology: topology, PreviousGateways: r.PreviousGateways}
	file.Checksum = new(file.computeChecksum())
	return json.Marshal(file)
}

func decodeRecord(contents []byte) (r record, err error) {
	var file recordFile
	if err := json.Unmarshal(contents, &file); err != nil {
		return r, err
	}
	if actual := file.computeChecksum(); file.Checksum != nil && actual != *file.Checksum {
		return r, fmt.Errorf("the record's checksum is %d, expected %d", actual, *file.Checksum)
	}
	r.Keyspace, r.PreviousGateways = file.Keyspace, file.PreviousGateways
	err = json.Unmarshal(file.Topology, &r.Topology)
	return r, err
}

// recordKeeper holds the newest record that the node has seen, and saves it.
type recordKeeper struct {
	save func([]byte) error

	mutex         sync.Mutex
	newest, saved record
	saveErr       error
}

func newRecordKeeper(config Config) *recordKeeper {
	k := &recordKeeper{save: config.Save}
	if config.Stored == nil {
		return k
	}
	stored, err := decodeRecord(config.Stored)
	if err != nil {
		config.Logger.Warn("ignoring a corrupt file; the log has a topology too", "file", FileName, "error", err)
		return k
	}
	k.newest, k.saved = stored, stored
	return k
}

// mergeOwnState drops the record if the node's cluster holds another keyspace.
func (k *recordKeeper) mergeOwnState(own *replication.Control) {
	k.mutex.Lock()
	if keyspace := own.Link.Keyspace; keyspace != 0 && keyspace != k.newest.Keyspace {
		k.newest = record{Keyspace: keyspace}
	}
	k.mutex.Unlock()
	k.mergeTopology(own.Link.Keyspace, &own.Topology)
}

func (k *recordKeeper) mergeTopology(keyspace kv.KeyspaceID, topology *replication.Topology) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if keyspace == k.newest.Keyspace && topology.Version > k.newest.Topology.Version {
		previous := k.newest.Topology
		k.newest.Topology = *topology
		// Without a gateway a retired node serves nobody, and may never learn of a later topology.
		if len(topology.Gateways) == 0 {
			k.newest.Topology.Gateways = previous.Gateways
		}
		if addresses := previous.ListGatewayAddresses(); k.newest.PreviousGateways == nil &&
			!slices.Equal(addresses, k.newest.Topology.ListGatewayAddresses()) {
			k.newest.PreviousGateways = addresses
		}
	}
}

// recordAnswer notes that the gateway at address has reported the state of the record's keyspace.
func (k *recordKeeper) recordAnswer(address string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.newest.PreviousGateways != nil && slices.Contains(k.newest.Topology.ListGatewayAddresses(), address) {
		k.newest.PreviousGateways = nil
	}
}

func (k *recordKeeper) hasPreviousGateways() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.newest.PreviousGateways != nil
}

func (k *recordKeeper) getKeyspace() kv.KeyspaceID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.newest.Keyspace
}

func (k *recordKeeper) listGatewayAddresses() []string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	addresses := k.newest.Topology.ListGatewayAddresses()
	for _, address := range k.newest.PreviousGateways {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (k *recordKeeper) listEtcdGroups() []kv.EtcdGroup {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.newest.Topology.EtcdGroups
}

// getSavedVersion also describes the failure of the last save, if any.
func (k *recordKeeper) getSavedVersion() (version uint64, problem string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.saveErr != nil {
		problem = fmt.Sprintf("save %s: %v", FileName, k.saveErr)
	}
	if k.saved.Keyspace != k.newest.Keyspace {
		return 0, problem
	}
	return k.saved.Topology.Version, problem
}

// saveIfChanged may wait for disk space.
func (k *recordKeeper) saveIfChanged() {
	k.mutex.Lock()
	newest, saved := k.newest, k.saved
	k.mutex.Unlock()
	if newest.Topology.Version == 0 ||
		newest.Keyspace == saved.Keyspace && newest.Topology.Version == saved.Topology.Version &&
			slices.Equal(newest.PreviousGateways, saved.PreviousGateways) {
		return
	}
	encoded, err := encodeRecord(newest)
	if err == nil {
		err = k.save(encoded)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.saveErr = err
	if err == nil {
		k.saved = newest
	}
}
