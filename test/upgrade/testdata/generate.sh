#!/usr/bin/env bash
# Writes RELEASE.tar.gz: one sample of each format that a release stores. It takes about a minute.
# Usage: generate.sh RELEASE SOURCE_DIRECTORY, which holds the source of that release.
# From v0.3.0 on it needs etcd, etcdctl and etcdutl on PATH.
set -euo pipefail
release=$1
testdata=$(cd "$(dirname "$0")" && pwd)
# The tests replace this path and use these addresses, which the data directories store.
work=/tmp/cutover-fixtures
host=127.77.0.1
mkdir "$work"
process_ids=()
stop_processes() {
  if ((${#process_ids[@]})); then kill -STOP "${process_ids[@]}" && kill -KILL "${process_ids[@]}"; fi
  wait 2>/dev/null
  process_ids=()
}
trap 'stop_processes; rm -rf "$work"' EXIT

cp -r "$2" "$work/source"
cp -r "$testdata/recorder" "$work/source/cmd/"
if [[ -d $work/source/internal/base/codec ]]; then
  sed -i 's|internal/codec|internal/base/codec|' "$work/source/cmd/recorder/main.go"
fi
(cd "$work/source" && go build -buildvcs=false -o "$work/bin/" ./cmd/cutover ./cmd/recorder)
PATH=$work/bin:$PATH
mkdir "$work/output"
cd "$work/output"

# start_node DIRECTORY VERSION CLUSTER ROLE PORT
start_node() {
  local role_flags=()
  if [[ $release == v0.1.0 ]]; then role_flags=(--role "$4"); fi
  cutover serve node --data-dir "$1" --version "$2" --cluster "$3" "${role_flags[@]}" --name n1 \
    --listen "$host:$5" --peers "n1=$host:$(($5 + 1))" 2>>"$work/log" &
  process_ids+=($!)
  if [[ $release != v0.1.0 && $4 == primary ]]; then
    sleep 1
    cutover init --endpoints "$host:$5" --protocol "$2"
  fi
}

# record_rounds NAME VERSION PORT ROUND...
record_rounds() {
  for round in "${@:4}"; do recorder "$2" "$host:$3" "$round" >>"$1/exchanges.jsonl"; done
}

# Clusters that stop before their first checkpoint.
for version in v1 v2; do
  mkdir "primary-log-$version" "standby-empty-$version"
  start_node "primary-log-$version/data" $version source primary 7100
  start_node "standby-empty-$version/data" $version target standby 7110
  sleep 2
  record_rounds "primary-log-$version" $version 7100 1 2 3 read
  stop_processes
done

mkdir migration primary-checkpoint-v1 primary-checkpoint-v2
cat >migration/plan.yaml <<EOF
orchestrators: [$host:7000]
sites:
  - name: site-1
    source: {name: source, version: v1, endpoints: [$host:7010]}
    target: {name: target, version: v2, endpoints: [$host:7020]}
    bridges:
      - {name: bridge-1, source_relay: $host:7030, target_relay: $host:7031, gateway: $host:7032}
    groups: [moved, unmoved]
bake_time: 100ms
gates: {max_lag: 2s, max_error_rate: 0}
EOF
start_node primary-checkpoint-v1/data v1 source primary 7100
start_node primary-checkpoint-v2/data v2 source primary 7110
start_node migration/source v1 source primary 7010
start_node migration/target v2 target standby 7020
cutover serve bridge --plan migration/plan.yaml --name bridge-1 2>>"$work/log" &
process_ids+=($!)
cutover serve orchestrator --name o1 --listen $host:7000 --peers o1=$host:7001 --data-dir migration/orchestrator 2>>"$work/log" &
process_ids+=($!)
sleep 2
record_rounds primary-checkpoint-v1 v1 7100 1 2
record_rounds primary-checkpoint-v2 v2 7110 1 2
record_rounds migration v1 7010 1 2
cutover seed --plan migration/plan.yaml
record_rounds migration v1 7010 3
# Every process writes a checkpoint within 37.5 s. What follows is only in its log.
sleep 39
cutover move moved --plan migration/plan.yaml
cutover promote --plan migration/plan.yaml
record_rounds primary-checkpoint-v1 v1 7100 3 read
record_rounds primary-checkpoint-v2 v2 7110 3 read
record_rounds migration v2 7020 4 read
recorder v2 $host:7020 status >migration/status.json
cutover audit --plan migration/plan.yaml --json >migration/audit.json
if [[ $release > v0.2.0 ]]; then cutover backup migration/backup.db --plan migration/plan.yaml; fi
stop_processes

# start_etcd NAME PORT
start_etcd() {
  etcd --name "$1" --data-dir "etcd-migration/$1.etcd" --initial-cluster "$1=http://$host:$(($2 + 1))" \
    --{listen,advertise}-client-urls="http://$host:$2" \
    --{listen,initial-advertise}-peer-urls="http://$host:$(($2 + 1))" 2>>"$work/log" &
  process_ids+=($!)
}

put_with_lease() {
  etcdctl --endpoints $host:7330 put "$1" value --lease "$(etcdctl --endpoints $host:7330 lease grant 3600 | cut -d' ' -f2)"
}

# A migration of unmodified etcd in sync mode, with a lease from before the seed and one from after the promote.
if [[ $release > v0.2.0 ]]; then
  mkdir etcd-migration
  cat >etcd-migration/plan.yaml <<EOF
orchestrators: [$host:7300]
sites:
  - name: site-1
    source: {name: source, version: etcd, endpoints: [$host:7310], peers: [$host:7311]}
    target: {name: target, version: etcd, endpoints: [$host:7320], peers: [$host:7321]}
    bridges: [{name: bridge-1}, {name: bridge-2}]
    gateways: [{name: gateway-1, address: $host:7330}, {name: gateway-2, address: $host:7331}]
bake_time: 100ms
gates: {max_lag: 2s}
EOF
  start_etcd source-1 7310
  for name in {bridge,gateway}-{1,2}; do
    cutover serve "${name%-*}" --plan etcd-migration/plan.yaml --name "$name" 2>>"$work/log" &
    process_ids+=($!)
  done
  cutover serve orchestrator --name o1 --listen $host:7300 --peers o1=$host:7301 --data-dir etcd-migration/orchestrator 2>>"$work/log" &
  process_ids+=($!)
  sleep 3
  put_with_lease /before
  cutover seed --plan etcd-migration/plan.yaml &
  seed_id=$!
  sleep 3
  cutover snapshot "$work/seed.db" --plan etcd-migration/plan.yaml | grep -o 'etcdutl snapshot restore.*' >"$work/restore"
  (cd etcd-migration && bash "$work/restore")
  start_etcd target-1 7320
  wait $seed_id
  cutover promote --plan etcd-migration/plan.yaml
  put_with_lease /after
  etcdctl --endpoints $host:7330 get --prefix / --write-out json >etcd-migration/keys.json
  stop_processes
fi

cutover dev up --dir dev
cutover kv put /color blue --plan dev/plan.yaml
cutover dev down --dir dev
rm dev/logs/*

mkdir bench
cat >"$work/scenario.yaml" <<EOF
keyspaces:
  state: {key_count: 50, prefix_count: 5, value_bytes: {16: 1}}
  services: {key_count: 0, prefix_count: 2, value_bytes: {16: 1}}
  locks: {key_count: 2}
groups:
  group_1:
    client_count: 4
    operations:
      - {type: get, keyspace: state, rate_per_s: 10}
      - {type: range, keyspace: services, rate_per_s: 2, batch_size: 10}
      - {type: put, keyspace: state, rate_per_s: 10}
      - {type: cas, keyspace: state, rate_per_s: 4}
      - {type: delete, keyspace: state, rate_per_s: 2}
      - {type: lock, keyspace: locks, rate_per_s: 2, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: prefix, watch_count: 4}
    leases:
      - {keyspace: services, lease_count: 4, ttl_s: 10}
steps:
  - {action: seed, timeout_s: 30}
  - {action: cutover, target: all, timeout_s: 30}
  - {action: promote, timeout_s: 30}
  - {action: wait, duration_s: 2}
limits: {max_write_latency_ms: 2000, max_read_latency_ms: 2000, max_staleness_ms: 2000, max_fault_latency_ms: 2000, max_lease_expiry_delay_ms: 32000}
EOF
cutover bench --scenario "$work/scenario.yaml" --dir "$work/run" --report bench/report.json
mv "$work/run/history" bench/
cutover check bench/history --json >bench/result.json

tar --create --gzip --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$testdata/$release.tar.gz" .
