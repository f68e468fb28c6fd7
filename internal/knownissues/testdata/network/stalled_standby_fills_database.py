"""Overwrites 8 keys at 0.8 MB/s while the standby has failed. VARIANT is stalled (its disks; the default), quorum, source or bridges."""
import os
os.environ["NODE_FLAGS"] = "--max-database-bytes 16777216 --min-history 3s"
os.environ.setdefault("NODE_COUNT", "3")
from ledger import *


def run_overwrites(site):
    run_steps(site, "seed")
    process = start_case(site, "overwrite", 160, 16384)
    query_client(process, "pause")
    if VARIANT == "source":
        run_steps(site, "move all", "promote")
    time.sleep(31)  # The verification holds the history for 30 s.
    if not IS_CONTROL:
        if killed := {"quorum": TARGET[:NODE_COUNT // 2 + 1], "source": SOURCE, "bridges": BRIDGES}.get(VARIANT):
            site.kill_processes(killed)
        else:
            delay_syncs(site, TARGET, 300000)
    query_client(process, "resume")
    wait_until(lambda: (counts := query_client(process, "count"))["error_count"] > 1200 or counts["put_count"] > 3000, 120)
    result = query_client(process, "count")
    print_diagnostics(site)
    return result["error_count"] == 0, f"expected no refused put while the standby has failed, got {result['error_count']} after {result['put_count']} puts: {result['last_error']}"


run_scenario(run_overwrites, "bake_time: 0s\n")
