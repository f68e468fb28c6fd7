from harness import *

STALL_SECONDS, WAIT_SECONDS = 2.5, 20


def find_leader_index(site, cluster):
    statuses = [call_api(endpoint, "maintenance/status", {}) for endpoint in site.list_endpoints(cluster)]
    return next(index for index, status in enumerate(statuses) if status["leader"] == status["header"]["member_id"])


def check_recovery(site):
    site.versions.update(old=os.environ.get("SOURCE_VERSION", "3.5"))
    site.start_site()
    site.seed_standby()
    site.run_step("promote")
    site.start_writers()
    time.sleep(1)
    index = find_leader_index(site, "old")
    if not IS_CONTROL:
        site.drop_packets(list(site.commands), [site.list_endpoints("old", offset)[index] for offset in (0, 1)])
    site.stop_processes([f"old-{index}"])
    time.sleep(5)
    wait_until(lambda: site.get_status()["mode"] == "sync", 30, "the reattach")
    time.sleep(2)
    log_message("before the stall: " + site.get_status_line("writes"))
    for signal_number in signal.SIGSTOP, signal.SIGCONT:
        for name in site.list_members("new"):
            site.processes[name].send_signal(signal_number)
        time.sleep(STALL_SECONDS)
    start, idle_seconds = time.time(), read_idle_seconds()
    while time.time() - start < WAIT_SECONDS:
        if "header" in put_key(GATEWAYS[0], "key", "later", 1):
            break
    else:
        idle_cores = (read_idle_seconds() - idle_seconds) / (time.time() - start)
        log_message(site.run_command("status")[1])
        return False, "writes resume", f"no write for {WAIT_SECONDS} s with {idle_cores:.1f} idle cores"
    log_message(site.run_command("status")[1])
    # The target still serves while the takeover waits. The loss of the bridges then needs a detach.
    site.stop_processes(["bridge-0", "bridge-1"])
    start, idle_seconds = time.time(), read_idle_seconds()
    while time.time() - start < WAIT_SECONDS:
        if "header" in put_key(GATEWAYS[0], "key", "later", 1):
            return True, "writes resume", f"after {time.time() - start:.1f} s"
    log_message(site.run_command("status")[1])
    return False, "writes resume", f"none for {WAIT_SECONDS} s after the bridges' loss, with {(read_idle_seconds() - idle_seconds) / WAIT_SECONDS:.1f} idle cores"


run_case(check_recovery)
