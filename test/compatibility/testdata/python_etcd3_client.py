"""Usage: python_etcd3_client.py HOST:PORT

Watches one key with python-etcd3, which does not reopen a stream. For each line of standard input it puts
that key, checks that the watch's next response is that event, and prints the line. It exits at the first error.
"""
import queue
import sys

import etcd3

TIMEOUT_SECONDS = 60

host, port = sys.argv[1].split(":")
client = etcd3.client(host=host, port=int(port), timeout=TIMEOUT_SECONDS)
responses = queue.Queue()
client.add_watch_callback("key", responses.put)
for line in sys.stdin:
    revision = client.put("key", line).header.revision
    response = responses.get(timeout=TIMEOUT_SECONDS)
    if isinstance(response, Exception):
        raise response
    revisions = [event.mod_revision for event in response.events]
    assert revisions == [revision], f"the response has events at {revisions}, expected one at {revision}"
    print(line, end="", flush=True)
