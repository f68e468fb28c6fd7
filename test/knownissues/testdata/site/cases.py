"""Usage: cases.py CASE BINARY. Each run_CASE function returns (has_held, expected, got). CONTROL=1 omits its trigger."""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import ALL_PROCESSES, BRIDGES, ORCHESTRATORS, SOURCE, Site

IS_CONTROL = os.environ.get("CONTROL") == "1"


def build_gateway_command(site, *arguments):
    addresses = [f"127.0.0.1:{site.get_port_range(bridge).split('-')[1]}" for bridge in BRIDGES]
    return [os.environ["ETCDCTL"], "--endpoints", ",".join(addresses), *arguments]


def run_link_loss_strands_one_side(site):
    """In sync mode the bridges lose the source. Trigger: one stock client lists only the source."""
    site.run_steps("seed", "move all", "promote")
    if not IS_CONTROL:
        site.start_client(site.build_etcdctl_command(SOURCE, "watch", "/key"))
    time.sleep(15)
    site.partition_processes(SOURCE, BRIDGES)
    time.sleep(5)
    commands = {"the gateways": build_gateway_command(site, "put", "/key", "value")}
    if not IS_CONTROL:
        commands["the source"] = site.build_etcdctl_command(SOURCE, "put", "/key", "value")
    failed = [name for name, command in commands.items() if site.run_client(command)[0] != 0]
    return not failed, f"a write through {' and '.join(commands)}", f"a failure through {failed}"


def run_full_disks_prevent_election(site):
    """The leader restarts. Trigger: every disk of its cluster is full."""
    site.put_key(SOURCE, "/key", "value")
    site.kill_processes(ALL_PROCESSES)
    site.back_up_disks(SOURCE)
    paths = list(map(site.get_data_directory, SOURCE))
    try:
        for path in paths:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", path], check=True)
            subprocess.run(["cp", "-a", f"{path}.backup/.", path], check=True)
        site.start_processes(SOURCE)
        site.put_key(SOURCE, "/key", "value")
        leader = site.get_leader("source")
        for path in [] if IS_CONTROL else paths:
            usage = os.statvfs(path)
            subprocess.run(["mount", "-o", f"remount,size={(usage.f_blocks - usage.f_bfree) * usage.f_frsize}", path], check=True)
        for _ in range(200):
            if site.run_client(site.build_kv_command(SOURCE, "--timeout", "2s", "put", "/large", "v" * 100_000))[0] != 0:
                break
        site.kill_processes([leader])
        site.start_processes([leader])
        _, value = site.run_client(site.build_kv_command(SOURCE, "--timeout", "8s", "get", "/key"))
    finally:
        subprocess.run(["umount", "--lazy", *paths])
    return value == "value", "that reads continue", repr(value)


def run_own_log_fills_disk(site):
    """A node must catch up once the keys need little space. Trigger: its log has filled its disk before a checkpoint was due."""
    name, others = SOURCE[0], SOURCE[1:]
    site.kill_processes([name] + BRIDGES + ORCHESTRATORS)
    site.back_up_disks([name])
    path = site.get_data_directory(name)
    try:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={200 if IS_CONTROL else 10}m", "tmpfs", path], check=True)
        subprocess.run(["cp", "-a", f"{path}.backup/.", path], check=True)
        site.start_processes([name])
        site.put_key([name], "/key", "value")
        for _ in range(120):
            site.run_client(site.build_kv_command(others, "put", "/key", "v" * 100_000))
        revision = site.put_key(others, "/key", "value")
        site.run_client(site.build_etcdctl_command(others, "compact", str(revision)))
        site.kill_processes([name])
        site.start_processes([name])
        _, value = site.run_client(site.build_kv_command([name], "--timeout", "10s", "get", "/key"))
    finally:
        subprocess.run(["umount", "--lazy", path])
    return value == "value", "that the node serves again", repr(value[:200])


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site = Site(sys.argv[2])
    try:
        site.start_site()
        has_held, expected, got = globals()[f"run_{sys.argv[1]}"](site)
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        return 2
    finally:
        site.close()
    print(f"{'HELD' if has_held else 'BUG'}: expected {expected}; got {got}")
    return 0 if has_held else 1


if __name__ == "__main__":
    sys.exit(main())
