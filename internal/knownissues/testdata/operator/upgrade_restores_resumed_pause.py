"""A pause that `resume` ended under orchestrators of f45320d returns by itself when they are upgraded again.

The downgrade follows upgrades.md. CUTOVER_F45320D is the path of that release. CONTROL=1 omits the pause.
"""
from harness import *


def check_resume(topology):
    current = topology.binary
    topology.define_site(node_count=3)
    topology.start_all()
    topology.require_commands("seed", "verify" if IS_CONTROL else "pause")
    topology.stop_processes(topology.orchestrators)
    topology.delete_data(topology.orchestrators)
    topology.binary = get_tool_path("CUTOVER_F45320D")
    topology.start_processes(topology.orchestrators)
    topology.require_commands("resume", "run")
    topology.binary = current
    topology.restart_processes(topology.orchestrators)
    paused = bool(wait_until(lambda: is_paused(topology), 5))
    return not paused, "the site is not paused after resume and run", f"paused={paused}"


run_case(check_resume)
