import signal, time
from harness import BRIDGES, IS_CONTROL, SetupError, run_case

PROCESS_COUNT, TTL_SECONDS = 3, 8


def check_leases(site):
    site.start_topology()
    clients = [site.start_node_client("two_clients.js", ",".join(site.gateways), index, TTL_SECONDS) for index in range(PROCESS_COUNT)]

    def send_commands(command):
        for client in clients:
            client.send_command(command)

    # The reads open each holder's circuit breaker for the first gateway, so that its next call there is a probe.
    site.send_signal(BRIDGES[:1], signal.SIGKILL)
    send_commands("read")
    for client in clients:
        client.wait_for_message("ready", 60)
    site.start_processes(BRIDGES[:1])
    site.wait_until_serving(site.gateways)
    time.sleep(12)
    site.isolate_processes(BRIDGES[:1])
    if not IS_CONTROL:
        send_commands("stream")
    send_commands("put")
    time.sleep(1)
    send_commands("hold")
    time.sleep(2 * TTL_SECONDS)
    result = site.run_etcdctl(site.gateways[1:], "get", "--prefix", "held/", "--keys-only")
    held_keys = {key for client in clients for key in client.get_report()["heldKeys"]}
    if result.returncode != 0 or not held_keys:
        raise SetupError(f"{len(held_keys)} keys are held, and etcdctl exited with status {result.returncode}")
    expired_keys = held_keys - set(result.stdout.split())
    return not expired_keys, f"each of {len(held_keys)} held keys to exist", f"{len(expired_keys)} expired without a `lost` event"


run_case(check_leases)
