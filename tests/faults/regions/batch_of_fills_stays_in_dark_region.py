"""A library retries a batch of results in another region, if their keyspace has `survives = "region"`.

Steps: a client lists the replicas of eu, and then those of us. Cut eu off. The session writes one statistic, which eu
acknowledges, and submits both results of a round in one batch, which gets `UNKNOWN` in eu. Both libraries do that at once.
The Python caller then resubmits its retries. CONTROL=1 leaves the statistic out.
The script needs target/release/examples/conformance_driver.
Promises: D2, D3; docs/surviving-a-region.md#clients: "Retry them in another region, as the libraries do".
Expected: both rounds are final in us while eu is cut off.

Tags: hang
"""

from concurrent.futures import ThreadPoolExecutor

from clients_support import RustClient
from fault_steps import IS_CONTROL
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, import_client, require_equal, run_checks
from region_outages import cut_off_regions, list_seal_failures, start_spanning_cluster

latchdb = import_client()
WINNERS = ["ada", "bob"]


def submit_python_fills(client: "latchdb.Client") -> list[str]:
    if not IS_CONTROL:
        client.raise_max("best:python", 2)
    updates = [latchdb.Fill("duels:python", index, winner) for index, winner in enumerate(WINNERS)]
    for _ in range(2):
        try:
            client.submit_updates(updates)
            return []
        except latchdb.BatchError as error:
            updates, messages = error.list_retries(), list(map(str, error.failures.values()))
    return messages


def submit_rust_fills(client: RustClient) -> list[object]:
    if not IS_CONTROL:
        require_equal(client.run_steps({"command": "max", "key": "best:rust", "value": 2}), ["ok"], "the statistic")
    steps = [
        {"command": "fill", "key": "duels:rust", "index": index, "value": winner}
        for index, winner in enumerate(WINNERS)
    ]
    return [result for result in client.run_steps(*steps) if result != "ok"]


def check_rounds(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    require_equal(list_seal_failures(cluster, ["eu-1", "us-1"], "rounds:before"), [], "failures before the cut")
    names = EU_NAMES + US_NAMES
    with (
        latchdb.Client([cluster.get_address(name) for name in names]) as python_client,
        RustClient(cluster, names) as rust_client,
        ThreadPoolExecutor() as executor,
    ):
        python_client.raise_max("best:python", 1)
        require_equal(rust_client.run_steps({"command": "max", "key": "best:rust", "value": 1}), ["ok"], "the update")
        require_equal(list_seal_failures(cluster, ["us-1"], "local_rounds:before"), [], "failures before the cut")
        cut_off_regions(cluster, "eu")
        futures = [executor.submit(submit_python_fills, python_client), executor.submit(submit_rust_fills, rust_client)]
        errors = [future.result() for future in futures]
    require_equal(list_seal_failures(cluster, ["us-1"], "rounds:during"), [], "failures of another round in us")
    values = [cluster.execute_command("us-1", "FINAL", key, "WAIT", 2000) for key in ("duels:python", "duels:rust")]
    return Verdict(values == [WINNERS] * 2, f"FINAL of the rounds of Python and Rust is {values}; errors: {errors}")


run_checks(check_rounds)
