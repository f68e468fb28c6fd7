// Package knownissues holds only tests: expected failures that show the known issues of README.md. Those on real
// processes need the build tag knownissues, and user namespaces. The tests named TestOverload... depend on the
// machine's speed, so CI omits them.
//
// Some triggers have no test: clientv3 before 3.5.8, which the tests do not link; delays that depend on the machine;
// and those that show only at the full load.
package knownissues
