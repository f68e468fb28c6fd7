// Package compatibility tests unmodified etcd clients against real server processes.
// The tests behind the build tag "external" need the programs that .ci/install-tools
// puts in bin/.
//
// Most tests take their clients through a seed, a promote, a rollback, a second promote and a retire, and then kill the
// source. The clients are never restarted and may see no error, and history is compacted throughout. Select with -run:
//
//   - Kubernetes: no request of a real kube-apiserver fails or takes over 2 s, and none of its watch caches relists.
//   - Differential: random requests get the same answers from stock etcd as from our nodes and gateways, apart from the
//     differences in docs/etcd-api.md. -seed and -operations vary it.
//   - Clientv3, Etcdctl and Etcd3: those clients' puts, watches, leases and locks. The first needs no tag.
//   - Patroni: PostgreSQL keeps its leader, and fails over afterwards.
//   - SourceOnly and SourceServes: clients that list only the source, also through proxies.
//   - ClientLimits: stock etcd, a node and a gateway show the same limits of the clients.
//
// scripts/test-kubernetes-storage runs Kubernetes's own storage tests against a gateway. CI omits it, because it
// compiles much of Kubernetes.
package compatibility
