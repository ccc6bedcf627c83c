from __future__ import annotations

import os
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import SCHEMA_FILE, ClientFactory, open_client_factory

import latchdb
from latchdb.testing import LocalCluster, start_cluster

os.environ.setdefault("LATCHDB_BINARY", str(Path(__file__).parents[3] / "target/debug/latchdb"))


@pytest.fixture(scope="module")
def cluster(request: pytest.FixtureRequest) -> Iterator[LocalCluster]:
    with start_cluster(SCHEMA_FILE, ["eu", "us"]) as started_cluster:
        failure_count = request.session.testsfailed
        yield started_cluster
        if request.session.testsfailed > failure_count:
            started_cluster.print_log_tails()


@pytest.fixture(params=["blocking", "asyncio"])
def create_client(request: pytest.FixtureRequest) -> Iterator[ClientFactory]:
    with open_client_factory(is_asyncio=request.param == "asyncio") as factory:
        yield factory


@pytest.fixture
def client(cluster: LocalCluster, create_client: ClientFactory) -> latchdb.Client:
    return create_client(cluster.list_addresses("eu"))


@pytest.fixture
def name() -> str:
    """A key name that no other test uses."""
    return uuid.uuid4().hex
