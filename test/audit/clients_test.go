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

const (
	operatorIdentity                  = "operator/default"
	gatewayActorCount, etcdActorCount = 10, 6
	defaultWindowBytes                = 1<<16 - 1
)

func (r *auditRun) createActor(name string) *actor {
	a := &actor{name: name, gate: &connectionGate{}, recorder: r.recorder, shortestTTL: raisedTTL}
	if r.setup.isEtcd() {
		// etcd does not raise raisedTTL, and each fault of the bridges that outlasts a TTL costs a seed.
		a.shortestTTL = shortTTL
	}
	return a
}

func (r *auditRun) getClientIdentity() string { return "client/" + r.getSite().Name + "/default" }

func (r *auditRun) connectLibrary(a *actor, group string, clusters ...plan.Cluster) (disconnect func()) {
	config := client.Config{Group: group}
	for _, cluster := range clusters {
		config.Clusters = append(config.Clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints, Name: cluster.Name})
	}
	return r.connectLibraryWithConfig(a, config)
}

func (r *auditRun) connectLibraryWithConfig(a *actor, config client.Config) (disconnect func()) {
	config.Dial = a.gate.dialAddress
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
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(a.gate.dialAddress))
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
	if r.setup == setupDirect {
		r.connectDirectActors()
	} else {
		r.connectGatewayActors()
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), progressTimeout)
	defer cancel()
	for index := range fillerKeyCount {
		put := operation{Kind: kindPut, Key: fmt.Sprint("/filler/", index), Value: markPadding("", fillerValueBytes)}
		r.requireSuccess(r.actors[0].driver.executeOperation(ctx, &put))
		r.recorder.record.FirstRevision = put.Revision + 1
	}
	for _, a := range r.actors {
		r.requireSuccess(a.createLongLease(ctx, keptTTL))
	}
}

func (r *auditRun) connectDirectActors() {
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
}

// connectGatewayActors connects clients that list only the gateways. One library client uses their v1 protocol, and
// every other etcd client has HTTP/2's smallest windows.
func (r *auditRun) connectGatewayActors() {
	gateways := r.getSite().ListGateways()
	actorCount := gatewayActorCount
	if r.setup.isEtcd() {
		actorCount = etcdActorCount
	}
	for index := range actorCount {
		var a *actor
		if index%2 == 0 && !r.setup.isEtcd() {
			config := client.Config{Group: groups[index/2%len(groups)], Gateways: gateways}
			if index == 2 {
				config.Gateways, config.DisableDiscovery = nil, true
				config.Clusters = []client.Cluster{{Protocol: "v1", Endpoints: gateways}}
			}
			a = r.createActor(fmt.Sprint("library-", index))
			r.t.Cleanup(r.connectLibraryWithConfig(a, config))
		} else {
			config := r.createStockConfig(gateways)
			if index%4 == 1 {
				config.DialOptions = []grpc.DialOption{
					grpc.WithStaticStreamWindowSize(defaultWindowBytes),
					grpc.WithStaticConnWindowSize(defaultWindowBytes),
				}
			}
			a = r.createActor(fmt.Sprint("stock-", index))
			r.t.Cleanup(r.connectStock(a, config))
		}
		if index == actorCount-1 || a.isLibrary && index == actorCount-2 {
			a.name, a.isStalled = "stalled_"+a.name, true
		}
		r.actors = append(r.actors, a)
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
		config.TLS = r.loadTLSConfig(operatorIdentity)
		if name == "anonymous" {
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
