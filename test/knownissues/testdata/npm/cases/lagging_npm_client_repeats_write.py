import json, signal, time
from harness import IS_CONTROL, SOURCE, run_case

# The lag exceeds the 40 ms by which a write with a timeout of 2 s is answered early.
LAG_MS, OUTAGE_COUNT, OUTAGE_SECONDS = 0 if IS_CONTROL else 150, 3, 3


def check_versions(site):
    site.start_topology()
    writer = site.start_node_client("lagging_writer.js", ",".join(site.gateways), LAG_MS)
    writer.wait_for_message("ready", 60)
    for _ in range(OUTAGE_COUNT):
        time.sleep(6)
        site.send_signal(SOURCE[:3], signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        site.send_signal(SOURCE[:3], signal.SIGCONT)
    writer.get_report()
    site.wait_until_serving(site.gateways)
    time.sleep(2)
    entries = json.loads(site.run_etcdctl(site.gateways, "get", "--prefix", "once/", "-w", "json").stdout)["kvs"]
    repeated_count = sum(entry["version"] > 1 for entry in entries)
    return repeated_count == 0, f"version 1 for each of {len(entries)} keys that were put once", f"{repeated_count} keys with a higher version"


run_case(check_versions)
