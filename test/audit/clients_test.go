//go:build faults

package audit_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/plan"
)

const operatorIdentity = "operator/default"

func (r *auditRun) createActor(name string) *actor {
	return &actor{name: name, gate: &connectionGate{}, recorder: r.recorder}
}

func (r *auditRun) getClientIdentity() string { return "client/" + r.getSite().Name + "/default" }

func (r *auditRun) connectLibrary(a *actor, group string, clusters ...plan.Cluster) (disconnect func()) {
	config := client.Config{Group: group, Dial: a.gate.dialAddress}
	for _, cluster := range clusters {
		config.Clusters = append(config.Clusters, client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints, Name: cluster.Name})
	}
	if r.usesTLS() {
		var err error
		config.Credentials, err = client.LoadCredentials(filepath.Join(r.certsDirectory, r.getClientIdentity()))
		r.requireSuccess(err)
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), progressTimeout)
	defer cancel()
	library, err := client.New(ctx, config)
	r.requireSuccess(err)
	a.driver, a.isLibrary, a.localReadKind = libraryDriver{library}, true, kindMonotonicRead
	return library.Close
}

// loadTLSConfig reads an identity's files as etcdctl does, so the client verifies host names.
func (r *auditRun) loadTLSConfig(identity string) *tls.Config {
	directory := filepath.Join(r.certsDirectory, identity)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
	r.requireSuccess(err)
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	r.requireSuccess(err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config
}

// createStockConfig turns off clientv3's log, because the record has every error.
func (r *auditRun) createStockConfig(endpoints []string) clientv3.Config {
	config := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}
	if r.usesTLS() {
		config.TLS = r.loadTLSConfig(r.getClientIdentity())
	}
	return config
}

func (r *auditRun) connectStock(a *actor, config clientv3.Config) (disconnect func()) {
	config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(a.gate.dialAddress)}
	stock, err := clientv3.New(config)
	r.requireSuccess(err)
	a.driver, a.localReadKind = stockDriver{stock}, kindSerializableRead
	return func() { _ = stock.Close() }
}

func (r *auditRun) listStockEndpoints() []string {
	if r.listsSource() {
		return slices.Concat(r.getSite().Source.Endpoints, r.getSite().ListGateways())
	}
	return r.getSite().ListGateways()
}

// connectActors gives each client a lease of keptTTL, which it keeps renewing.
func (r *auditRun) connectActors(keptTTL time.Duration) {
	ctx, cancel := context.WithTimeout(r.t.Context(), progressTimeout)
	defer cancel()
	site := r.getSite()
	for index := range libraryCount {
		a := r.createActor(fmt.Sprint("library-", index))
		r.t.Cleanup(r.connectLibrary(a, groups[index%len(groups)], site.Source, site.Target))
		r.actors = append(r.actors, a)
	}
	for index := range stockCount {
		a, config := r.createActor(fmt.Sprint("stock-", index)), r.createStockConfig(r.listStockEndpoints())
		if index == 0 {
			config.Endpoints = site.ListGateways()
		} else if index == 1 && r.listsSource() {
			// This client learns of the gateways only from the member list.
			config.Endpoints, config.AutoSyncInterval = site.Source.Endpoints, time.Second
		}
		r.t.Cleanup(r.connectStock(a, config))
		r.actors = append(r.actors, a)
	}
	for _, a := range []*actor{r.actors[libraryCount-1], r.actors[libraryCount+stockCount-1]} {
		a.name, a.isStalled = "stalled_"+a.name, true
	}
	for index := range fillerKeyCount {
		revision, err := r.actors[0].driver.(libraryDriver).Put(ctx, fmt.Sprint("/filler/", index), make([]byte, fillerValueBytes))
		r.requireSuccess(err)
		r.recorder.record.FirstRevision = int64(revision) + 1
	}
	for _, a := range r.actors {
		r.requireSuccess(a.createLongLease(ctx, keptTTL))
	}
}

// startUnauthorizedClients starts, with TLS, an etcd client without a certificate and one with an operator's.
func (r *auditRun) startUnauthorizedClients() (stop func()) {
	if !r.usesTLS() {
		return func() {}
	}
	startLoad, stopLoad := r.startGroup(4)
	var disconnects []func()
	for _, name := range []string{"anonymous", "operator"} {
		a, config := r.createActor(name), r.createStockConfig(r.listStockEndpoints())
		if config.TLS = r.loadTLSConfig(operatorIdentity); name == "anonymous" {
			config.TLS.Certificates = nil
		}
		disconnects = append(disconnects, r.connectStock(a, config))
		startLoad(a.runUnauthorizedRequests)
	}
	return sync.OnceFunc(func() {
		stopLoad()
		for _, disconnect := range disconnects {
			disconnect()
		}
	})
}
