"""A library retries a batch of results in another region, also if its access token lacks the right `read`.

Steps: us-1 requires a token, and the client's has only `write`. The Python client lists eu-1, and then us-1. Cut eu off. The session
writes one statistic, which eu acknowledges, and submits both results of a round in one batch, which gets `UNKNOWN` in eu.
CONTROL=1 adds the right `read`.
Promises: D2, D3; docs/surviving-a-region.md#clients: "Retry them in another region, as the libraries do".
Expected: the round is final in us while eu is cut off.

Tags: hang
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_seal_failures, start_spanning_cluster
from resp import Connection

latchdb = import_client()
WINNERS = ["ada", "bob"]


def require_token(cluster: Cluster, name: str, grant: str) -> str:
    """Restarts replica `name` with one access token, which it returns."""
    tokens_path, config_path = cluster.write_file("tokens.toml", ""), cluster.get_directory(name) / "latchdb.toml"
    output = cluster.run_latchdb("token", "--tokens-file", tokens_path, "--name", "game", "--grant", grant)
    token = next(word for word in output.split() if word.startswith("latchdb_"))
    cluster.run_action("stop", name)
    config_path.write_text(f'tokens_file = "{tokens_path}"\n{config_path.read_text()}')
    cluster.start_replicas(name)

    def accepts_rounds() -> bool:
        try:
            commands = [("AUTH", token), ("FILL", "rounds:token", 0, "ada")]
            return Connection(cluster.get_address(name)).execute_pipeline(commands) == ["OK", "OK"]
        except OSError:
            return False

    require_equal(wait_until(accepts_rounds, 60), True, f"an acknowledged FILL at {name}")
    return token


def check_round(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    token = require_token(cluster, "us-1", "*=write,read" if IS_CONTROL else "*=write")
    require_equal(list_seal_failures(cluster, ["eu-1", "us-2"], "rounds:before"), [], "failures before the cut")
    addresses, errors = [cluster.get_address(name) for name in ("eu-1", "us-1")], []
    with latchdb.Client(addresses, latchdb.ClientOptions(auth_token=token)) as client:
        client.raise_max("best:ada", 1)
        require_equal(list_seal_failures(cluster, ["us-2"], "local_rounds:before"), [], "failures before the cut")
        cut_off_regions(cluster, "eu")
        client.raise_max("best:ada", 2)
        try:
            client.submit_updates([latchdb.Fill("duels:1", index, winner) for index, winner in enumerate(WINNERS)])
        except latchdb.BatchError as error:
            errors = list(map(str, error.failures.values()))
    require_equal(list_seal_failures(cluster, ["us-2"], "rounds:during"), [], "failures of another round in us")
    value = cluster.execute_command("us-2", "FINAL", "duels:1", "WAIT", 2000)
    return Verdict(value == WINNERS, f"FINAL is {value}, expected {WINNERS}; errors: {errors}")


run_checks(check_round)
