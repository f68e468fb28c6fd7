"""Usage: cases.py CASE BINARY. Each run_CASE function returns (has_held, expected, got). CONTROL=1 omits its trigger."""
import glob
import json
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import ALL_PROCESSES, BRIDGES, CLIENTS, ORCHESTRATORS, SOURCE, TARGET, Site, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def build_gateway_command(site, *arguments):
    addresses = [f"127.0.0.1:{site.get_port_range(bridge).split('-')[1]}" for bridge in BRIDGES]
    return [os.environ["ETCDCTL"], "--endpoints", ",".join(addresses), *arguments]


def run_unreachable_restored_source_serves(site):
    """The retired source is restored from before the migration. Trigger: no bridge or orchestrator runs."""
    site.put_key(SOURCE, "/key", "old")
    site.pause_processes(SOURCE)
    site.back_up_disks(SOURCE)
    site.resume_processes(SOURCE)
    site.run_steps("seed", "move all", "promote", "retire --yes")
    site.put_key(TARGET, "/key", "new")
    site.kill_processes(SOURCE if IS_CONTROL else SOURCE + BRIDGES + ORCHESTRATORS)
    site.restore_disks(SOURCE)
    site.start_processes(SOURCE)
    time.sleep(4)
    _, value = site.run_client(site.build_kv_command(SOURCE, "--timeout", "3s", "get", "/key"))
    return value != "old", "the value 'new' or an error", repr(value)


def run_new_client_uses_foreign_keyspace(site):
    """The retired source's addresses serve another keyspace. Trigger: the client reaches no node of the target."""
    site.run_steps("seed", "move all", "promote", "retire --yes")
    site.kill_processes(SOURCE + BRIDGES + ORCHESTRATORS)
    site.wipe_disks(SOURCE)
    site.start_processes(SOURCE)
    command = [site.binary, "init", "--endpoints", ",".join(map(site.get_address, SOURCE)), "--protocol", "v1"]
    wait_until(lambda: site.run_client(command)[0] == 0, "init of the wiped source")
    site.kill_processes([] if IS_CONTROL else TARGET)
    exit_status, output = site.run_client(site.build_plan_command("kv", "put", "/key", "value"))
    return exit_status != 0, "no write to the foreign keyspace", repr(output)


def run_link_loss_strands_one_side(site):
    """In sync mode the bridges lose the source. Trigger: one stock client lists only the source."""
    site.run_steps("seed", "move all", "promote")
    if not IS_CONTROL:
        site.start_client(site.build_etcdctl_command(SOURCE, "watch", "/key"))
    time.sleep(15)
    site.partition_processes(SOURCE, BRIDGES)
    time.sleep(5)
    exit_status, output = site.run_client(build_gateway_command(site, "put", "/key", "value"))
    return exit_status == 0, "a write through the gateways", repr(output[-100:])


def run_uncommitted_write_keeps_revision(site):
    """The source is restored from copies of its leader's directory. Trigger: that holds an uncommitted put."""
    site.put_key(SOURCE, "/key", "value")
    leader = site.get_leader("source")
    followers = [name for name in SOURCE if name != leader]
    rules = site.block_packets([leader], followers)
    if not IS_CONTROL:
        site.run_client(site.build_etcdctl_command([leader], "put", "/key", "uncommitted"), timeout=1)
    site.kill_processes([leader])
    revision = site.put_key(followers, "/key", "acknowledged")
    site.kill_processes(followers)
    site.unblock_packets(rules)
    site.wipe_disks(followers)
    for name in followers:
        subprocess.run(["cp", "-a", site.get_data_directory(leader), site.get_data_directory(name)], check=True)
    site.start_processes(SOURCE)
    site.put_key(SOURCE, "/other", "value")
    restored_revision = json.loads(site.run_client(site.build_etcdctl_command(SOURCE, "get", "/key", "-w", "json"))[1])["kvs"][0]["mod_revision"]
    return restored_revision != revision, f"no other write at revision {revision}", f"one at revision {restored_revision}"


def run_restore_loses_lock_key(site):
    """A stock client holds a lock across a restore. Trigger: the backup has its lease but not its key."""
    site.put_key(SOURCE, "/key", "value")
    lease = site.run_client(site.build_etcdctl_command(SOURCE, "lease", "grant", "60"))[1].split()[1]
    acquire_command = site.build_etcdctl_command(SOURCE, "put", f"/lock/{lease}", "holder", "--lease", lease)
    if IS_CONTROL:
        site.run_client(acquire_command)
    site.pause_processes(SOURCE)
    site.back_up_disks(SOURCE)
    site.resume_processes(SOURCE)
    wait_until(lambda: site.run_client(acquire_command)[0] == 0, "the first holder's key")
    site.kill_processes(SOURCE)
    site.restore_disks(SOURCE)
    site.start_processes(SOURCE)
    site.put_key(SOURCE, "/key", "value")
    commands = [("lock", "/lock", "true"), ("lease", "keep-alive", "--once", lease)]
    holder_count = sum(site.run_client(site.build_etcdctl_command(SOURCE, *command), timeout=4)[0] == 0 for command in commands)
    return holder_count < 2, "at most one holder", holder_count


def run_first_lost_entry_is_overwritten(site):
    """One node misses a restore, and must exit to keep the lost writes. Trigger: it is killed just after their only log entry."""
    site.kill_processes(BRIDGES + ORCHESTRATORS)
    time.sleep(5)  # The feature version rises.
    site.back_up_disks(SOURCE[1:])
    site.put_key(SOURCE[:1], "/key", "value")
    time.sleep(0.5 if IS_CONTROL else 0)
    site.kill_processes(SOURCE)
    site.restore_disks(SOURCE[1:])
    site.start_processes(SOURCE[1:])
    site.put_key(SOURCE[1:], "/other", "value")
    site.start_processes(SOURCE[:1])
    time.sleep(5)
    exit_status = site.processes[SOURCE[0]].poll()
    saved_paths = glob.glob(f"{site.get_data_directory(SOURCE[0])}/replaced-*.jsonl")
    return exit_status is not None, "that the only holder of the put exits", f"exit status {exit_status} and {len(saved_paths)} files of replaced entries"


def run_torn_logs_wait_for_absent_node(site):
    """Four of five nodes restart. Trigger: the logs of two have a damaged end."""
    site.put_key(SOURCE, "/key", "value")
    site.kill_processes(SOURCE)
    for name in [] if IS_CONTROL else SOURCE[:2]:
        with open(max(glob.glob(f"{site.get_data_directory(name)}/wal/*.log")), "r+b") as segment:
            segment.truncate(len(segment.read().rstrip(b"\0")) - 1)
    site.start_processes(SOURCE[:4])
    _, value = site.run_client(site.build_kv_command(SOURCE[:4], "--timeout", "10s", "get", "/key"))
    return value == "value", "that the cluster resumes", repr(value)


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
