// Package etcdmirror tests the migration between two unmodified etcd clusters. By default it simulates the production
// gateway, bridge and director against a model of etcd. With the build tag external it checks that model against real
// etcd, and runs the same code between real clusters.
package etcdmirror
