// Package compatibility tests unmodified etcd clients against real server processes.
// The tests behind the build tag "external" need the programs that .ci/install-tools
// puts in bin/. docs/etcd-api.md describes them.
package compatibility
