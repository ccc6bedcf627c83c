import contextlib

import pytest
from local_servers import reserve_port, start_nats
from servers import Connector, KafkaBroker, NatsBroker, WebhookServer

import latchdb
from latchdb.testing import start_cluster

SCHEMA = """
[keyspaces]
best = { type = "map(max)", progress_cap = 1000 }
verdicts = { type = "slots(1)" }
bans = { type = "max" }

[keyspaces.wins]
type = "tally"
max_amount = 1
progress_cap = 1000000
triggers.prize = { at_least = 2, groups = ["payer"] }
triggers.veteran = { at_least = 3, groups = ["payer"] }

[keyspaces.results]
type = "slots(1)"

[keyspaces.results.triggers.count_result]
outcome = "decided"
updates = [
  { key = "wins:{value.winner}", event_id = "{name}" },
  { key = "rounds:{value.round}", index = "{value.match}", value = "{value.winner}" },
]

[keyspaces.rounds]
type = "slots(2)"
triggers.round_decided = { outcome = "decided", groups = ["payer"] }
triggers.round_conflict = { outcome = "conflict", groups = ["payer"] }
"""


@pytest.fixture
def schema_file(tmp_path):
    (tmp_path / "schema.toml").write_text(SCHEMA)
    return tmp_path / "schema.toml"


@pytest.fixture
def cluster(schema_file, request):
    with start_cluster(schema_file, getattr(request, "param", ["eu"])) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with latchdb.Client(cluster.list_addresses("eu")) as client:
        yield client


@pytest.fixture
def run_schema_command(cluster):
    return lambda *arguments: cluster.run_command("schema", *arguments, "--address", cluster.list_addresses()[0])


@pytest.fixture
def start_connector(tmp_path, cluster):
    with contextlib.ExitStack() as stack:
        yield lambda config, region="eu": stack.enter_context(
            Connector(tmp_path, cluster.list_addresses(region), config)
        )


@pytest.fixture(params=["nats", "kafka"])
def broker(tmp_path, request):
    if request.param == "kafka":
        yield KafkaBroker()
    else:
        with start_nats(tmp_path, reserve_port()) as url:
            yield NatsBroker(url)


@pytest.fixture
def webhook():
    with WebhookServer() as server:
        yield server
