version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, lll, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path: ^test/testsupport/}
  settings:
    lll: {line-length: 120, tab-width: 4}
    forbidigo:
      analyze-types: true
      forbid: [{pattern: '^testing\.\w+\.Skip(f|Now)?$', msg: 'use SkipIfShort, SkipUnsupported or ExpectFailure'}]
    depguard:
      rules:
        kv:
          list-mode: lax
          files: ["**/kv/*.go"]
          allow: [github.com/zorvanne/cutover/kv]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/kv]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        flow:
          list-mode: lax
          files: ["**/internal/flow/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        network:
          list-mode: lax
          files: ["**/internal/network/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        replication:
          list-mode: lax
          files: ["**/internal/replication/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        consensus:
          list-mode: lax
          files: ["**/internal/consensus/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/network]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        state:
          list-mode: lax
          files: ["**/internal/state/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/state, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        wire:
          list-mode: lax
          files: ["**/internal/wire/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/wire, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        plan:
          list-mode: lax
          files: ["**/internal/plan/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/plan, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/consensus/disk]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/plan, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/wire]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        metrics:
          list-mode: lax
          files: ["**/internal/metrics/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/metrics, github.com/zorvanne/cutover/internal/gateway/proxy, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/internal/plan, github.com/zorvanne/cutover/internal/orchestrator/core]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/store, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/internal/state]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        backup:
          list-mode: lax
          files: ["**/internal/backup/**", "!$test"]
          allow: [github.com/zorvanne/cutover/internal/backup, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/internal/state, github.com/zorvanne/cutover/internal/store]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        membership:
          list-mode: lax
          files: ["**/internal/membership/**", "!$test"]
          allow: [github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/internal/plan]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        bridge:
          list-mode: lax
          files: ["**/internal/bridge/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/bridge, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/store/serving]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/gateway, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/plan, github.com/zorvanne/cutover/internal/wire, github.com/zorvanne/cutover/internal/state/watch, github.com/zorvanne/cutover/internal/state/mvcc, github.com/zorvanne/cutover/client]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        orchestrator:
          list-mode: lax
          files: ["**/internal/orchestrator/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/internal/orchestrator, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/cluster, github.com/zorvanne/cutover/internal/consensus, github.com/zorvanne/cutover/internal/metrics, github.com/zorvanne/cutover/internal/plan]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        client:
          list-mode: lax
          files: ["**/client/**", "!$test", "!**/clienttest/**"]
          allow: [github.com/zorvanne/cutover/client, github.com/zorvanne/cutover/kv, github.com/zorvanne/cutover/internal/base, github.com/zorvanne/cutover/internal/flow, github.com/zorvanne/cutover/internal/replication, github.com/zorvanne/cutover/internal/network, github.com/zorvanne/cutover/internal/wire]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        checker:
          list-mode: lax
          files: ["**/internal/harness/history/**", "!$test"]
          allow: [github.com/zorvanne/cutover/kv]
          deny: [{pkg: github.com/zorvanne/cutover/, desc: see the import rules in docs/architecture.md}]
        state-machines:
          files: ["**/internal/state/**", "**/internal/{replication,flow/headroom,flow/route,store/serving,store/compaction,store/pressure,cluster/etcd/protocol,orchestrator/core}/*.go", "!$test"]
          deny:
            - {pkg: net, desc: state machines do no I/O}
            - {pkg: os, desc: state machines do no I/O}
            - {pkg: github.com/zorvanne/cutover/internal/consensus, desc: state machines do no I/O}
            - {pkg: github.com/zorvanne/cutover/internal/network, desc: state machines do no I/O}
            - {pkg: github.com/zorvanne/cutover/internal/wire, desc: state machines do no I/O}
        test-suites:
          files: ["**/internal/**", "**/cmd/**", "!$test", "!**/clienttest/**"]
          deny: [{pkg: github.com/zorvanne/cutover/test/, desc: only tests import test/}]
        product:
          list-mode: lax
          files: ["!$test"]
          # The generated stubs of these two APIs are published in no other module.
          allow: [go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb, go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb]
          deny:
            - {pkg: go.etcd.io/etcd/server, desc: both servers are our own}
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
