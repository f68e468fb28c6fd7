package replication

// EtcdLibrary identifies the library of a stock etcd client. A library without a constant has the first word of its
// user agent.
type EtcdLibrary string

// The libraries that use several endpoints, and reopen a stream that ends with Unavailable.
const (
	// LibraryClientv3 is the Go client, which etcdctl and kube-apiserver use.
	LibraryClientv3 EtcdLibrary = "clientv3"
	// LibraryNode is the npm package etcd3, which dials an endpoint at its first call there.
	LibraryNode EtcdLibrary = "npm etcd3"
)

// HostClients describes the stock etcd clients of one library on one host, as one node or gateway sees them.
type HostClients struct {
	Host            string      `field:"1" json:"host"`
	Library         EtcdLibrary `field:"4" json:"library"`
	ConnectionCount int64       `field:"2" json:"connection_count"`
	// Group is empty for kv.GatewayGroup.
	Group string `field:"20" json:"group,omitempty"`
}

// EtcdMember names the node or bridge that serves etcd's API at Address.
type EtcdMember struct {
	Address string `field:"1"`
	Name    string `field:"2"`
}
