// Package audit checks the promises from outside, with a recorder and a checker that share no code
// with packages history and workload. It holds only tests, behind the build tag faults:
//
//	go test -tags faults -timeout 30m ./test/audit -audit-seed 1 -audit-runs 6 -parallel 2 -v
package audit
