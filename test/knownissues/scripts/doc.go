// Package scripts holds only tests: an expected failure for each script in testdata, which shows a known issue on real
// processes in namespaces of its own.
//
// A script takes the path of the binary. It exits with 0 if the promise held, 1 if the issue showed, and 2 if its setup
// failed. Its header has the trigger, which CONTROL=1 omits. Delete a script once its fix has a regression test.
//
// The tests need the build tag knownissues, root, Python and iproute2, and take half a minute each.
package scripts
