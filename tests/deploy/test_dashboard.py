"""Each query of the Grafana dashboard returns data from a Prometheus that scrapes a cluster and a connector."""

import itertools
import json
import math
import shutil
import urllib.error
import urllib.parse
import urllib.request

import yaml
from local_servers import reserve_port, run_process, start_nats, start_postgres, wait_until
from queue_to_ledger import DIRECTORY, encode_result, write_config
from servers import REPOSITORY, Connector, NatsBroker

from latchdb.testing import start_cluster

DASHBOARD = json.loads((REPOSITORY / "deploy/grafana-dashboard.json").read_text())


def write_prometheus_files(directory, cluster, connector):
    """Uses the shipped configuration, with other targets and a shorter interval."""
    shutil.copytree(REPOSITORY / "deploy", directory)
    options = cluster.build_client_options()
    shutil.copy(options.ca_file, directory / "ca.pem")
    (directory / "monitor.token").write_text(options.auth_token)
    config = yaml.safe_load((directory / "prometheus.yml").read_text())
    config["global"]["scrape_interval"] = "1s"
    replicas, connectors = (job["static_configs"][0] for job in config["scrape_configs"])
    replicas["targets"] = [replica.http_address for replica in cluster.list_replicas()]
    connectors["targets"] = [f"127.0.0.1:{connector.port}"]
    (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    return directory / "prometheus.yml"


def has_data(port, target):
    """Whether some series has a number, and every label of the legend."""
    query = target["expr"].replace("$region", "eu").replace("$__rate_interval", "1m")
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(query)}") as reply:
            results = json.load(reply)["data"]["result"]
    except urllib.error.URLError:
        return False
    labels = {label.strip("{}") for label in target["legendFormat"].split()}
    return any(math.isfinite(float(series["value"][1])) and labels <= set(series["metric"]) for series in results)


def test_each_query_returns_data(tmp_path):
    with (
        start_cluster(DIRECTORY / "schema.toml", ["eu"], arguments=["--tls"]) as cluster,
        start_nats(tmp_path, reserve_port()) as nats_url,
        start_postgres(reserve_port()) as postgres_url,
    ):
        broker, options = NatsBroker(nats_url), cluster.build_client_options()
        write_config(tmp_path / "example.toml", [], nats_url, postgres_url)
        config = (tmp_path / "example.toml").read_text().partition("addresses = []")[2]
        (tmp_path / "token").write_text(options.auth_token)
        credentials = f'ca_file = "{options.ca_file}"\ntoken_file = "{tmp_path}/token"'
        with Connector(tmp_path, cluster.list_addresses(), config, credentials) as connector:
            config_file, port = write_prometheus_files(tmp_path / "deploy", cluster, connector), reserve_port()
            targets = [target for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]
            assert len(targets) >= 20
            match_numbers = itertools.count()

            def remove_answered_targets():
                broker.publish_payloads([encode_result(next(match_numbers), "ada")])
                targets[:] = [target for target in targets if not has_data(port, target)]
                return not targets

            command = ["prometheus", f"--config.file={config_file}", f"--storage.tsdb.path={tmp_path}/metrics"]
            with run_process([*command, f"--web.listen-address=127.0.0.1:{port}"]):
                try:
                    wait_until(remove_answered_targets, "each query returns data")
                finally:
                    print("queries without data:", targets)
