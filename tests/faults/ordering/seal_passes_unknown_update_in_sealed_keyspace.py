"""In a sealed keyspace, a `SEAL` is refused after the transient error of an update that was forwarded to its home region.

Steps: seal a keyspace whose home is us, and cut eu off. Send a `MAX` and a `SEAL` of one key to eu: in a pipeline, in an HTTP
request, and in a batch of the Python client. CONTROL=1 cuts nothing.
Promise: Q35. Expected: the `SEAL` is acknowledged only if the `MAX` has had the permanent error `SEALED`.

Tags: promise
"""

import json

from fault_steps import IS_CONTROL, partition_network
from harness import Cluster, Verdict, import_client, run_checks

SCHEMA = '[keyspaces.best]\ntype = "max"\nsealable = true\nhome_region = "us"'


def send_pipeline(cluster: Cluster) -> tuple[str, bool]:
    """Returns the error of the `MAX`, and whether the `SEAL` is acknowledged. So do the next two functions."""
    replies = cluster.open_session("eu-1").execute_pipeline([("MAX", "best:a", 5), ("SEAL", "best:a")])
    return str(replies[0]), replies[1] == "OK"


def send_http_request(cluster: Cluster) -> tuple[str, bool]:
    updates = [{"command": "max", "key": "best:b", "value": 5}, {"command": "seal", "key": "best:b"}]
    results = json.loads(cluster.send_http_request("eu-1", "/v1/updates", {"updates": updates}))["results"]
    return results[0]["error"]["code"], results[1]["status"] == "acknowledged"


def send_batch(cluster: Cluster) -> tuple[str, bool]:
    latchdb, failures = import_client(), {}
    with latchdb.Client([cluster.get_address("eu-1")], latchdb.ClientOptions(request_timeout_seconds=2)) as client:
        try:
            client.submit_updates([latchdb.Max("best:c", 5), latchdb.Seal("best:c")])
        except latchdb.BatchError as error:
            failures = error.failures
    return str(failures[0].code), 1 not in failures


def check_seals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.run_latchdb("schema", "seal", "best", "--yes", at="eu-1")
    if not IS_CONTROL:
        partition_network(cluster, ["eu"], ["us"])
    outcomes = {send.__name__: send(cluster) for send in (send_pipeline, send_http_request, send_batch)}
    return Verdict(all(("SEALED" in error) == is_sealed for error, is_sealed in outcomes.values()), f"{outcomes}")


run_checks(check_seals)
