"""The Python client reconnects when its replicas have exchanged their IP addresses.

Steps: a client with TLS lists three host names, and tries each while all replicas are down. They restart, each on the
former address of another, and the names resolve correctly. The client then sends one update. CONTROL=1 restarts them
on unused addresses.
Promise: docs/python-client.md ("retries an update at other replicas until request_timeout_seconds").
Expected: the update succeeds. It gets no permanent error.

Tags: promise
"""

import contextlib
import time

from harness import EU_NAMES, Cluster, Verdict, import_client, run_checks
from mock_environment import INITIAL_IPS, IS_CONTROL, NamedRegion

latchdb = import_client()


def try_update(client: "latchdb.Client") -> str:
    try:
        client.tally_event("wins:ada", "match-2")
    except latchdb.CommandError as error:
        return f"{type(error).__name__} (is_transient={error.is_transient}): {error.message:.118}"
    return "OK"


def check_exchanged_addresses(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    region.mock_python_resolver()
    options = latchdb.ClientOptions(ca_file=region.ca_path, auth_token=region.token)
    client = latchdb.Client(cluster.list_addresses(), options)
    for process in cluster.processes.values():
        process.kill()
    with contextlib.suppress(latchdb.CommandError):
        client.tally_event("wins:ada", "match-1")
    new_ips = ("127.0.0.21", "127.0.0.22", "127.0.0.23") if IS_CONTROL else (*INITIAL_IPS[1:], INITIAL_IPS[0])
    # The last background lookup ends before the addresses change.
    time.sleep(1)
    region.restart_replicas(dict(zip(EU_NAMES, new_ips, strict=True)))
    result = try_update(client)
    return Verdict(result == "OK", f"expected OK, got {result}; the next call gets {try_update(client)}")


run_checks(check_exchanged_addresses)
