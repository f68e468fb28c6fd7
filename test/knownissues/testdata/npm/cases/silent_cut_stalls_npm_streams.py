import json, os, time
from harness import IS_CONTROL, log_message, run_case

CLIENT_COUNT = 12


def check_streams(site):
    site.start_topology()
    options = {"grpc.keepalive_time_ms": 6000, "grpc.keepalive_timeout_ms": 2000} if os.environ.get("PINGS") == "1" else {}
    clients = [site.start_node_client("proxied_holder.js", ",".join(site.gateways), f"leased/{index}", json.dumps(options)) for index in range(CLIENT_COUNT)]
    for client in clients:
        client.wait_for_message("ready")
    time.sleep(1)
    if not IS_CONTROL:
        for client in clients:
            client.send_command("cut")
    time.sleep(1)
    site.run_etcdctl(site.gateways, "put", "watched", "value").check_returncode()
    for _ in range(8):
        time.sleep(5)
        watch_count = sum(client.get_report()["eventCount"] for client in clients)
        log_message(f"{watch_count} watches have received the event")
    result = site.run_etcdctl(site.gateways, "get", "--prefix", "leased/", "--keys-only")
    result.check_returncode()
    lease_count = len(result.stdout.split())
    return watch_count == lease_count == CLIENT_COUNT, f"{CLIENT_COUNT} current watches and leases", f"{watch_count} watches and {lease_count} leases"


run_case(check_streams)
