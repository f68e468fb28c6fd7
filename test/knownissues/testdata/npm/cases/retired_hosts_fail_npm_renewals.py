import time
from harness import IS_CONTROL, SetupError, run_case

TTL_SECONDS, LEASE_COUNT, TIMEOUT_SECONDS = 6, 20, 30


def count_leased_keys(site):
    result = site.run_etcdctl(site.gateways, "get", "--prefix", "leased/", "--keys-only")
    if result.returncode != 0:
        raise SetupError(f"etcdctl get failed: {result.stderr}")
    return len(result.stdout.split())


def check_leases(site):
    site.start_topology()
    site.run_steps("seed", "promote", "move all")
    hosts = site.gateways if IS_CONTROL else site.sources + site.gateways
    site.start_node_client("manual_renewer.js", ",".join(hosts), TTL_SECONDS, LEASE_COUNT).wait_for_message("ready", 60)
    site.run_steps("retire --yes")
    deadline = time.time() + TIMEOUT_SECONDS
    while (key_count := count_leased_keys(site)) == LEASE_COUNT and time.time() < deadline:
        time.sleep(1)
    return key_count == LEASE_COUNT, f"{LEASE_COUNT} leases for {TIMEOUT_SECONDS} s after retire", key_count


run_case(check_leases)
