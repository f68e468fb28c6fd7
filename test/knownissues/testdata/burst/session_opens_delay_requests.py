"""Clients that start at once must not delay the requests of a connected one by over 2 s.

Five nodes share one core, and 16,000 clients start. With CONTROL=1, 3,000 do.
"""
from cluster import *


def run_scenario():
    cores, client_count = sorted(os.sched_getaffinity(0)), 3000 if IS_CONTROL else 16_000
    os.sched_setaffinity(0, cores[:1])
    cluster = Cluster(5, "v1").create()
    os.sched_setaffinity(0, cores[1:] or cores)
    probe = cluster.start_load("probe", cluster.nodes, "-duration", "12s", stdout=subprocess.PIPE)
    probe.stdout.readline()
    for process in [cluster.start_load("open", cluster.nodes, "-count", client_count // 2) for _ in range(2)]:
        process.wait()
    longest_ms = max(summary["max_ms"] for summary in json.loads(probe.stdout.readline()).values())
    return longest_ms > 2000, f"expected: no request over 2000 ms while {client_count} clients start; got: {longest_ms} ms"


run_case(run_scenario)
