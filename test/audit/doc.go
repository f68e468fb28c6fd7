// Package audit checks the promises from outside, with a recorder and a checker that share no code
// with packages history and workload. It holds only tests, behind the build tag faults:
//
//	go test -tags faults -timeout 30m ./test/audit -audit-seed 1 -audit-runs 6 -parallel 2 -v
//
// Each seed runs 90 s of migrations and faults, and enforces the 2 s of promise P5. -audit-all-restarts runs every case
// of restarts and restores, and -audit-binary tests another build.
//
// # Setups
//
// TestPromisesHoldInEverySetup migrates v1 with direct clients and behind gateways, and unmodified etcd (bin/etcd) to
// etcd and to v2. It aims faults at the gateways' data path during each promote and rollback, and does not limit the
// waits. The default has three of the aimed faults. This runs all of them, in all setups:
//
//	go test -tags faults -timeout 30m ./test/audit -run EverySetup -parallel 3 -v \
//		-audit-setups direct,gateways,etcd,etcd-to-v2 -audit-faults all -audit-seed 1 -audit-setup-runs 2
//
// # Declared losses
//
// TestDeclaredLossesKeepTheOtherPromises loses acknowledged writes three times in each run, by restores and overrides.
// At each loss, locks are held by clients that stay connected, are cut off or are paused. Each loss starts a branch, so
// the history is a tree. The audit's rules apply to every path from its root, and these to the whole:
//
//   - A branch starts from the state at one revision of its backup, without leases, and above every revision seen.
//   - No two clients believe at one time that they hold a lock, and a later holder's token is higher.
//   - No watch or read continues from a lost revision, and no lost write returns.
//
// A run also fails if it proved nothing, as when a loss took no write or met no held lock. -audit-revert-volumes
// reverts the source's disks without a command, and must fail with two holders.
package audit
