"""One put of 1 MB through the standby reaches the bridges 5 to 8 times if they receive 10 Mbit/s. It needs one copy for the relay, and one for each mirror.

CONTROL=1 kills one bridge, so that no idle relay can win a Confirm. RATE replaces the rate, and CLIENT_COUNT the number of concurrent puts.
"""
from concurrent.futures import ThreadPoolExecutor
from partial_faults import *

RATE, CLIENT_COUNT, TIMEOUT_SECONDS = os.environ.get("RATE", "10mbit"), int(os.environ.get("CLIENT_COUNT", 1)), 30


def count_bridge_bytes():
    return sum(json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", f"veth-{name}"]))[0]["stats64"]["tx"]["bytes"] for name in BRIDGES)


def check_put_returns(site):
    run_steps(site, "seed", "promote")
    if IS_CONTROL:
        site.kill_processes(BRIDGES[1:])
    for name in BRIDGES:
        subprocess.run(f"tc qdisc add dev veth-{name} root tbf rate {RATE} burst 32k latency 20ms".split(), check=True)
    time.sleep(2)
    start_time, start_bytes = time.time(), count_bridge_bytes()

    def put_value(index):
        command = [*site.get_prefix("x"), os.environ.get("ETCDCTL", "bin/etcdctl"), "--endpoints", get_endpoints(SOURCE[:1]), f"--command-timeout={TIMEOUT_SECONDS}s", "put", f"/large/{index}"]
        return subprocess.run(command, input="v" * 1_000_000, capture_output=True, text=True).returncode == 0

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        success_count = sum(executor.map(put_value, range(CLIENT_COUNT)))
    elapsed, sent_bytes, status = time.time() - start_time, count_bridge_bytes() - start_bytes, site.get_status()
    return (success_count == CLIENT_COUNT and sent_bytes < 4e6 * CLIENT_COUNT,
            f"expected: every put returns after three copies; got: {success_count} of {CLIENT_COUNT} after {elapsed:.1f} s, with {sent_bytes / 1e6:.0f} MB sent to the bridges; {status['mode']} at epoch {status['epoch']}")


run_scenario(check_put_returns)
