package client

import (
	"context"
	"errors"
	"net"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

// Credentials holds a client certificate for one site. Any number of clients may share one.
type Credentials struct{ loaded *security.Credentials }

// LoadCredentials reads ca.crt, tls.crt and tls.key from a directory that "cutover certs" wrote,
// such as certs/client/site-1/default.
func LoadCredentials(directory string) (*Credentials, error) {
	if directory == "" {
		return nil, errors.New("the name of the identity directory is empty")
	}
	loaded, err := security.Load(directory, security.Identity{Role: security.RoleClient})
	if err != nil {
		return nil, err
	}
	return &Credentials{loaded: loaded}, nil
}

// WrapDialer returns a dialer that speaks TLS over dial to any node or gateway of the certificate's
// site, for an etcd client's grpc.WithContextDialer. With nil credentials it returns dial.
func (c *Credentials) WrapDialer(
	dial func(context.Context, string) (net.Conn, error),
) func(context.Context, string) (net.Conn, error) {
	if c == nil {
		return dial
	}
	site := c.loaded.GetIdentity().Site
	return c.loaded.WrapDialer(dial, security.Identity{Role: security.RoleNode, Site: site},
		security.Identity{Role: security.RoleGateway, Site: site},
		security.Identity{Role: security.RoleBridge, Site: site})
}

// newNodeDialer returns the dialer of target. With credentials it accepts only nodes of their site,
// and its gateways for a v1 cluster without a name.
func (c *Config) newNodeDialer(target route.Target, onConnect func(net.Conn)) socket.DialFunc {
	dial := c.newDialer(onConnect)
	if target.Name == "" && target.Protocol == codec.V1.String() {
		return c.Credentials.WrapDialer(dial)
	}
	return c.Credentials.requireServer(dial, security.RoleNode, string(target.Name))
}

func (c *Config) newGatewayDialer(onConnect func(net.Conn)) socket.DialFunc {
	return c.Credentials.requireServer(c.newDialer(onConnect), security.RoleGateway, "")
}

// requireServer is WrapDialer for one role. An empty name accepts any.
func (c *Credentials) requireServer(dial socket.DialFunc, role security.Role, name string) socket.DialFunc {
	if c == nil {
		return dial
	}
	return c.loaded.WrapDialer(dial, security.Identity{Role: role, Site: c.loaded.GetIdentity().Site, Name: name})
}

// newDialer returns the dialer under any TLS.
func (c *Config) newDialer(onConnect func(net.Conn)) socket.DialFunc {
	connect := c.Dial
	if connect == nil {
		connect = socket.DialTCP
	}
	return limitDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := connect(ctx, address)
		if err == nil {
			socket.UseLinearTimeouts(conn) // Config.Dial may not be socket.DialTCP.
			// Linux would acknowledge each of the first segments in a packet of its own, although an answer follows at
			// once.
			socket.DelayAcks(conn)
			socket.LimitUnsentBytes(conn, mux.MaxUnsentBytes)
			onConnect(conn)
		}
		return conn, err
	})
}
