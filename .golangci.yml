version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        kv:
          files: ["**/kv/*.go"]
          deny:
            - {pkg: github.com/zorvanne/cutover/internal, desc: kv is the innermost package}
        state-machines:
          files: ["**/internal/{mvcc,lease,watch,replication,headroom,dedup,pagedmap,state,serving,route,orchestrator/core}/*.go", "!$test"]
          deny:
            - {pkg: net, desc: state machines do no I/O}
            - {pkg: os, desc: state machines do no I/O}
            - {pkg: github.com/zorvanne/cutover/internal/store, desc: imports point inward}
            - {pkg: github.com/zorvanne/cutover/internal/consensus, desc: imports point inward}
            - {pkg: github.com/zorvanne/cutover/internal/disk, desc: imports point inward}
            - {pkg: github.com/zorvanne/cutover/internal/wire, desc: imports point inward}
        outside-the-store:
          files: ["**/client/**", "**/internal/{bridge,orchestrator,wire,cluster}/**", "!$test"]
          deny:
            - {pkg: github.com/zorvanne/cutover/internal/store, desc: use kv.Service or replication.Endpoint}
            - {pkg: github.com/zorvanne/cutover/internal/state, desc: use kv.Service or replication.Endpoint}
            - {pkg: github.com/zorvanne/cutover/internal/mvcc, desc: use kv.Service or replication.Endpoint}
        checker:
          files: ["**/internal/history/**", "!$test"]
          deny:
            - {pkg: github.com/zorvanne/cutover/internal, desc: the checker shares no code with the system that it checks}
            - {pkg: github.com/zorvanne/cutover/client, desc: the checker shares no code with the system that it checks}
        product:
          files: ["!$test"]
          deny:
            - {pkg: go.etcd.io/etcd/server, desc: both servers are our own}
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
