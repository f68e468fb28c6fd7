"""With all orchestrator disks full and no step pending, `status` says `rollback available` without an alert, and `rollback all` hangs.

CONTROL=1 leaves the disks with free space.
"""
from harness import *


def check_status(topology):
    topology.define_site(node_count=3)
    directories = [f"{topology.directory}/data/{name}" for name in topology.orchestrators]
    for directory in directories:
        os.makedirs(directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", directory], check=True)
    try:
        topology.start_all()
        topology.require_commands("run")
        for directory in [] if IS_CONTROL else directories:
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k"], stderr=subprocess.DEVNULL)
        time.sleep(15)
        status = topology.get_status()
        exit_code = topology.run_command("rollback all", timeout=20).returncode
    finally:
        subprocess.run(["umount", "--lazy", *directories])
    return exit_code == 0 or status["rollback"] != "available" or bool(status["alerts"]), "status warns, or rollback all exits 0", \
        f"rollback {status['rollback']}, alerts {status['alerts']}, rollback all exits {exit_code}"


run_case(check_status)
