"""Queued writes must drain at the link's rate.

Each node sends at most 200 Mbit/s, which carries 12 puts of 500 kB a second. One library client makes 300 such puts, 64 at a time,
so each should take about 5 s. With CONTROL=1 it makes 4 at a time. There is no fault.
"""
from cluster import *


def run_scenario():
    cluster = Cluster(5, "v2").create()
    for node in cluster.nodes:
        run_shell(f"{node.enter} tc qdisc add dev eth0 root tbf rate 200mbit burst 256k latency 20ms")
    time.sleep(11)
    start_time = time.time()
    exit_code = cluster.start_load("fill", cluster.nodes, "-count", 300, "-bytes", 500_000, "-workers", 4 if IS_CONTROL else 64).wait()
    sent_mib = sum(int(re.search(r"Sent (\d+)", subprocess.getoutput(f"{node.enter} tc -s qdisc show dev eth0"))[1]) for node in cluster.nodes) >> 20
    put_count = int(re.search(r"^cutover_node_revision\S* (\d+)", cluster.get_leader().fetch_page("/metrics")[1], re.M)[1]) - 1
    return exit_code != 0, f"expected: 300 puts, none over 30 s; got: {put_count} in {time.time() - start_time:.0f} s, for which the nodes sent {sent_mib} MiB"


run_case(run_scenario)
