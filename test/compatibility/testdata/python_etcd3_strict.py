"""Usage: python_etcd3_strict.py watcher|contender HOST:PORT...

A watcher prints one line for each round. A contender holds a lock once, and exits. python-etcd3 takes
one endpoint, repeats no call and reopens no stream, so either exits with status 1 at the first error.
"""
import itertools
import os
import queue
import random
import sys
import time

import etcd3

TIMEOUT_SECONDS = 60


def run_watcher(client):
    key = f"watcher/{os.getpid()}"
    responses = queue.Queue()
    client.add_watch_callback(key, responses.put)
    lease = client.lease(10)
    for round_number in itertools.count(1):
        revision = client.put(key, str(round_number), lease=lease).header.revision
        response = responses.get(timeout=TIMEOUT_SECONDS)
        if isinstance(response, Exception):
            raise response
        revisions = [event.mod_revision for event in response.events]
        assert revisions == [revision], f"the response has events at {revisions}, expected one at {revision}"
        assert lease.refresh()[0].TTL > 0, "the lease has expired"
        print(round_number, flush=True)
        time.sleep(0.02)


def acquire_lock(client, lease):
    """Lock.acquire of python-etcd3 0.12 fails with the tenacity that Debian has, so this follows its recipe."""
    while True:
        events, cancel_watch = client.watch("python-lock")
        is_acquired = client.put_if_not_exists("python-lock", "", lease=lease)
        if not is_acquired:
            next(event for event in events if isinstance(event, etcd3.events.DeleteEvent))
        cancel_watch()
        if is_acquired:
            return


def run_contender(client):
    lease = client.lease(TIMEOUT_SECONDS)
    acquire_lock(client, lease)
    assert client.put_if_not_exists("python-holder", str(os.getpid())), "the lock has another holder"
    time.sleep(0.05)
    client.delete("python-holder")
    lease.revoke()


host, port = random.choice(sys.argv[2:]).split(":")
run_role = {"watcher": run_watcher, "contender": run_contender}[sys.argv[1]]
run_role(etcd3.client(host=host, port=int(port), timeout=TIMEOUT_SECONDS))
