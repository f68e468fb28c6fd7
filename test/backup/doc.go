// Package backup tests the commands backup, restore and import against real server processes.
// The tests behind the build tag "external" need the programs that .ci/install-tools puts in bin/.
package backup
