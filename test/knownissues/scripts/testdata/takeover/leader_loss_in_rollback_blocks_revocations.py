from harness import *

WAIT_SECONDS = 20


def find_leader_index(site, cluster):
    statuses = [call_api(endpoint, "maintenance/status", {}) for endpoint in site.list_endpoints(cluster)]
    return next(index for index, status in enumerate(statuses) if status["leader"] == status["header"]["member_id"])


def read_revision(address):
    return int(get_key(address, "probe")["header"]["revision"])


def check_revocation(site):
    site.versions.update(old=os.environ.get("SOURCE_VERSION", "3.5"))
    site.start_site()
    site.seed_standby()
    site.run_step("promote")
    lease_id = grant_lease(GATEWAYS[0], 600)["ID"]
    if not try_lock(GATEWAYS[0], "lock", lease_id):
        raise SetupError("the holder did not get its lock")
    time.sleep(2)
    index = find_leader_index(site, "old")
    source = site.list_endpoints("old")[index]
    revision, command = read_revision(source), site.start_command("rollback", "all")
    deadline = time.time() + 20
    while read_revision(source) == revision and time.time() < deadline:  # The next revision starts the drain.
        time.sleep(0.002)
    time.sleep(float(os.environ.get("DELAY_SECONDS", 0.02)))
    site.processes[f"old-{index}"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    if not IS_CONTROL:
        site.drop_packets(list(site.commands), [site.list_endpoints("old", offset)[index] for offset in (0, 1)])
    site.stop_processes([f"old-{index}"])
    start, idle_seconds, write_count = time.time(), read_idle_seconds(), 0
    time.sleep(4)
    while time.time() - start < WAIT_SECONDS:
        write_count += "header" in put_key(GATEWAYS[0], "key", "value", 2)
        response = call_api(GATEWAYS[0], "lease/revoke", {"ID": lease_id}, 3)
        if "header" in response or "not found" in response["error"]:
            log_message(site.run_command("status")[1])
            return True, "a revocation succeeds", f"it succeeded {time.time() - start:.1f} s after the loss"
    idle_cores = (read_idle_seconds() - idle_seconds) / (time.time() - start)
    log_message(site.run_command("status")[1])
    return False, "a revocation succeeds", (f"none for {WAIT_SECONDS} s with {idle_cores:.1f} idle cores; {write_count} puts succeeded; "
                                            f"the lock's value is {get_value(get_key(GATEWAYS[1], 'lock'))}")


run_case(check_revocation)
