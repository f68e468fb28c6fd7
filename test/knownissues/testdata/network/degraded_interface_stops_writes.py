from scenario import *

# The role of the node, and the token bucket on its interface. A burst of 1400 bytes drops every larger packet, as an MTU mismatch does.
FAULTS = {
    "leader": ("leader", "rate 1gbit burst 1400 latency 50ms"),
    "follower": ("follower", "rate 1gbit burst 1400 latency 50ms"),
    "inbound": ("leader", "rate 1gbit burst 1400 latency 50ms"),
    "slow": ("leader", "rate 1mbit burst 32k latency 50ms"),
    "follower_inbound": ("follower", "rate 500kbit burst 32k latency 300ms"),
    "": ("leader", "rate 2mbit burst 32k latency 50ms"),
}


def run_fault(site):
    role, bucket = FAULTS[VARIANT]
    process = start_case(site, "steady_writes", 3000)
    time.sleep(11)
    send_line(process)
    addresses, leader = read_result(site, process)["addresses"], site.get_status()["source"]["leader"]
    name = leader if role == "leader" else next(name for name in SOURCE if name != leader and get_address(name) in addresses)
    if not IS_CONTROL:
        prefix, device = ([], f"veth-{name}") if VARIANT.endswith("inbound") else (site.get_prefix(name), "eth0")
        subprocess.run(prefix + f"tc qdisc add dev {device} root tbf {bucket}".split(), check=True)
    time.sleep(30)
    send_line(process)
    result = read_result(site, process)
    lapsed_count = sum(count for state, count in result["clients"].items() if "has_lease=false" in state)
    return result["max_wait"] < 2 and lapsed_count == 0, (
        f"expected puts to complete within 2 s after one {role}'s interface degraded, got a wait of {result['max_wait']:.1f} s (timeout 10 s), "
        f"{lapsed_count} of 10 leases invalid, and {sum(map(site.is_ready, SOURCE))} nodes ready")


run_scenario(run_fault)
