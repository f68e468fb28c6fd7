"""Queued writes must drain at the link's rate.

Each node sends at most 200 Mbit/s, which carries 12 puts of 500 kB a second. 32 library clients make 320 such puts, 64 at a time,
so each should take about 5 s. With CONTROL=1 one client makes them. There is no fault.
"""
from cluster import *


def run_scenario():
    cluster = Cluster(5, "v2").create()
    for node in cluster.nodes:
        run_shell(f"{node.enter} tc qdisc add dev eth0 root tbf rate 200mbit burst 256k latency 20ms")
    time.sleep(11)
    start_time = time.time()
    client_count = 1 if IS_CONTROL else 32
    clients = [cluster.start_load("fill", cluster.nodes, "-count", 320 // client_count, "-bytes", 500_000, "-workers", 64 // client_count) for _ in range(client_count)]
    exit_codes = [client.wait() for client in clients]
    sent_mib = sum(int(re.search(r"Sent (\d+)", subprocess.getoutput(f"{node.enter} tc -s qdisc show dev eth0"))[1]) for node in cluster.nodes) >> 20
    put_count = int(re.search(r"^cutover_node_revision\S* (\d+)", cluster.get_leader().fetch_page("/metrics")[1], re.M)[1]) - 1
    return any(exit_codes) or sent_mib > 1000, f"expected: 320 puts, none over 30 s, in about 800 MiB; got: {put_count} in {time.time() - start_time:.0f} s, for which the nodes sent {sent_mib} MiB"


run_case(run_scenario)
