import signal, time
from harness import BRIDGES, IS_CONTROL, SetupError, run_case

CLIENT_COUNT, MAX_DELAY_SECONDS, TIMEOUT_SECONDS = 16, 10, 70
# The interval exceeds the 5 s for which npm's circuit breaker stays open.
RESTART_INTERVAL_SECONDS = 6


def check_watches(site):
    site.start_topology()
    hosts = site.gateways if IS_CONTROL else site.sources + site.gateways
    clients = [site.start_node_client("version_watcher.js", ",".join(hosts), 1) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.wait_for_message("ready", 60)
    site.run_steps("seed", "promote", "move all")
    time.sleep(8)
    site.run_steps("retire --yes")
    for bridge, gateway in zip(BRIDGES, site.gateways):
        site.send_signal([bridge], signal.SIGTERM)
        site.start_processes([bridge])
        site.wait_until_serving([gateway])
        time.sleep(RESTART_INTERVAL_SECONDS)
    if site.run_etcdctl(site.gateways, "put", "counter", "value").returncode != 0:
        raise SetupError("etcdctl put failed")
    put_time, delays = time.time(), {}
    while len(delays) < CLIENT_COUNT and time.time() - put_time < TIMEOUT_SECONDS:
        time.sleep(0.5)
        delays |= {client: round(time.time() - put_time) for client in clients if client not in delays and client.get_report()["versions"] == [1]}
    long_delays = sorted(delay for delay in delays.values() if delay > MAX_DELAY_SECONDS)
    return (len(delays) == CLIENT_COUNT and not long_delays, f"the event at all {CLIENT_COUNT} clients within {MAX_DELAY_SECONDS} s",
            f"the longer delays {long_delays} s, and {CLIENT_COUNT - len(delays)} clients without it after {TIMEOUT_SECONDS} s")


run_case(check_watches)
