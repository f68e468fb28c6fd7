// Package workload generates a scenario's load with the client library, and
// records every request and response in a history.
//
// A Shard runs a share of one site's clients in one process, on the commands of
// a Controller in the harness. A Harness is the harness's own client of one site.
package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

// The indexes of a site's clusters in each client's configuration.
const (
	SourceIndex = 0
	TargetIndex = 1
)

// siteRecorder holds what all clients of one site in one process share.
type siteRecorder struct {
	writer    *history.Writer
	load      *scenario.Scenario
	site      plan.Site
	siteIndex int
	clusters  []client.Cluster
	// credentialCopies is empty for plaintext.
	credentialCopies []*client.Credentials
	shapes           history.Keyspaces
	// keyspaces is parallel to shapes.
	keyspaces []*keyspace
	counters  counters
	overload  overloadState
	// bypassingDials counts the dials of other addresses by clients that should use only gateways.
	bypassingDials dialCounter
}

func newSiteRecorder(load *scenario.Scenario, site plan.Site, siteIndex int, writer *history.Writer,
	credentials []*client.Credentials,
) *siteRecorder {
	r := &siteRecorder{
		writer: writer, load: load, site: site, siteIndex: siteIndex, credentialCopies: credentials,
		shapes: ListKeyspaces(load),
	}
	for _, cluster := range []plan.Cluster{SourceIndex: site.Source, TargetIndex: site.Target} {
		r.clusters = append(r.clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints, Name: cluster.Name})
	}
	for index, name := range load.KeyspaceNames {
		r.keyspaces = append(r.keyspaces, newKeyspace(index, load.Keyspaces[name]))
	}
	return r
}

func (r *siteRecorder) getKeyspace(name string) *keyspace {
	return r.keyspaces[slices.IndexFunc(r.shapes, func(shape history.Keyspace) bool { return shape.Name == name })]
}

// appendItem verifies a received key and appends it. A key of no keyspace is an anomaly.
func (r *siteRecorder) appendItem(items []history.Item, received *kv.KeyValue, isDeleted bool) []history.Item {
	key, ok := r.shapes.ParseKey(received.Key)
	if !ok {
		r.writer.RecordAnomaly(r.siteIndex,
			fmt.Sprintf("received key %.200q, which belongs to no keyspace", received.Key))
		return items
	}
	if isDeleted {
		return append(items, history.Item{Key: key, ModRevision: received.ModRevision})
	}
	item := history.Item{
		Key: key, CreateRevision: received.CreateRevision, ModRevision: received.ModRevision, Version: received.Version,
		Lease: received.Lease,
	}
	if !key.IsLock() {
		item.Value = verifyValue(received.Value, key)
	}
	return append(items, item)
}

func (r *siteRecorder) convertKeyValues(received []kv.KeyValue) []history.Item {
	items := make([]history.Item, 0, len(received))
	for i := range received {
		items = r.appendItem(items, &received[i], false)
	}
	return items
}

// classifyError returns the outcome of a request that ended with err.
func classifyError(err error) history.Outcome {
	storeError, isStoreError := errors.AsType[*kv.Error](err)
	switch {
	case err == nil:
		return history.OutcomeOK
	case !isStoreError || errors.Is(err, kv.ErrUnknownOutcome) || errors.Is(err, kv.ErrUnavailable):
		return history.OutcomeUnknown
	case storeError.Code == kv.CodeLeaseNotFound:
		return history.OutcomeLeaseNotFound
	}
	return history.OutcomeRejected
}
