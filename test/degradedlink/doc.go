// Package degradedlink measures the waits of clients while one node's link is slow, loses packets or has a wrong MTU.
// Its tests run each node in a network namespace, so they need user namespaces, iproute2 and the build tag faults.
//
// They take 4 minutes with -parallel 5. -gateway adds a gateway, -cutover measures another build, and -etcd stock etcd.
package degradedlink
