package clienttest

import (
	"context"
	"net"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// Gateway is a real gateway for library sessions in front of a Site.
type Gateway struct {
	*proxy.Proxy
	Address string
	// Front carries the connections of clients, and Back those to the nodes.
	Front, Back fault.Gate
	// Kill closes the listener and the connections.
	Kill func()
}

// GetTopology returns both clusters, and gateways, with version 0.
func (s *Site) GetTopology(gateways ...*Gateway) kv.Topology {
	topology := kv.Topology{Keyspace: Keyspace}
	for index, cluster := range s.GetConfig().Clusters {
		listed := kv.ClusterTopology{Name: clusterNames[index], Protocol: cluster.Protocol}
		for _, address := range cluster.Endpoints {
			listed.Nodes = append(listed.Nodes, kv.Server{Address: address})
		}
		topology.Clusters = append(topology.Clusters, listed)
	}
	for _, gateway := range gateways {
		topology.Gateways = append(topology.Gateways, kv.Server{Address: gateway.Address, IsDedicated: true})
	}
	return topology
}

// PublishTopology makes every node send GetTopology with the next version.
func (s *Site) PublishTopology(gateways ...*Gateway) {
	topology := s.GetTopology(gateways...)
	s.updateState(func() {
		topology.Version = s.topology.Version + 1
		s.topology = topology
	})
}

// StartGateway starts a gateway that ends with the site. It panics if it cannot listen.
func (s *Site) StartGateway() *Gateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	reservePort(s.ctx, listener)
	ctx, cancel := context.WithCancel(s.ctx)
	g := &Gateway{Address: listener.Addr().String(), Kill: cancel}
	g.Proxy = proxy.Start(proxy.Config{Topology: s.GetTopology(), Dial: g.Back.WrapDialer(network.DialTCP)})
	s.goroutines.Go(func() {
		defer g.Close()
		if err := wireserver.Serve(ctx, codec.V1, g.Front.WrapListener(listener),
			wireserver.Backend{Proxy: g.Proxy}); err != nil {
			panic(err)
		}
	})
	return g
}
