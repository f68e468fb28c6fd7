from harness import *


def list_queue(address):
    """Returns the keys of the lock with their create_revision, oldest first."""
    response = call_api(address, "kv/range", {"key": encode_text("lock/"), "range_end": encode_text("lock0"), "sort_target": "CREATE", "sort_order": "ASCEND"})
    return [(base64.b64decode(pair["key"]).decode(), int(pair["create_revision"])) for pair in response["kvs"]]


def check_queue(site):
    site.start_site()
    site.seed_standby()
    site.run_step("promote")
    for name in "holder", "waiter":
        if not try_lock(GATEWAYS[0], f"lock/{name}", grant_lease(GATEWAYS[0], 600)["ID"]):
            raise SetupError(f"the {name} did not create its key")
    before, source = list_queue(GATEWAYS[0]), site.list_endpoints("old")[0]
    site.drop_packets(["bridge-0", "bridge-1"], site.list_endpoints("old", 1))
    threading.Thread(target=call_api, args=(GATEWAYS[0], "kv/deleterange", {"key": encode_text("lock/holder")}), daemon=True).start()
    time.sleep(0.08)
    if not IS_CONTROL:
        put_key(source, "unrelated", "direct")
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    deadline = time.time() + 0.5
    while get_value(get_key(source, "lock/holder")) and time.time() < deadline:
        time.sleep(0.01)
    site.stop_processes(site.list_members("new"))
    wait_until(lambda: site.get_status_line("writes").startswith("old"), 15, "a forced rollback")
    site.wait_until_serving(GATEWAYS)
    after = list_queue(GATEWAYS[0])
    return after in (before, before[1:]), f"{before} or {before[1:]}", after


run_case(check_queue)
