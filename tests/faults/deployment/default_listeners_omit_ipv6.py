"""A region whose host names have only IPv6 addresses starts with the default listeners.

Steps: in a network namespace that has only loopback, run `init` with host names and no `listen`, and start the replicas.
The names resolve to ::1. CONTROL=1 resolves them to 127.0.0.1.
Promise: docs/operations.md#set-up-a-cluster.
Expected: `replica check-restart` succeeds within 20 s. It needs root or user namespaces, and `ip`.

Tags: promise
"""

import os
import subprocess
import sys

from harness import DEFAULT_SCHEMA, EU_NAMES, Cluster, Verdict, run_checks, wait_until
from mock_environment import IS_CONTROL, LISTENERS, enable_mocks


def check_ipv6_names(cluster: Cluster) -> Verdict:
    ip, lines = "127.0.0.1" if IS_CONTROL else "::1", []
    (enable_mocks(cluster) / "hosts").write_text("".join(f"{ip} {name}.example.com\n" for name in EU_NAMES))
    for name in EU_NAMES:
        fields = {"name": name, "region": "eu", "failure_group": f"group-{name}"}
        for listener in LISTENERS:
            fields[f"{listener}_address"] = cluster.allocate_address().replace("127.0.0.1", f"{name}.example.com")
        lines += ["[[replicas]]", *(f'{field} = "{value}"' for field, value in fields.items())]
        cluster.replicas[name] = {**fields, "config_file": cluster.directory / f"output/replicas/{name}/latchdb.toml"}
    topology_path = cluster.write_file("topology.toml", "\n".join(lines))
    schema_path = cluster.write_file("schema.toml", DEFAULT_SCHEMA)
    cluster.run_latchdb("init", "--topology", topology_path, "--schema", schema_path, "--output-directory", "output")
    cluster.environment |= {"LATCHDB_CA_FILE": "output/ca.pem", "LATCHDB_TOKEN_FILE": "output/secrets/admin.token"}
    cluster.start_replicas(*EU_NAMES)
    arguments = ("replica", "check-restart", "--timeout-seconds", 5)
    wait_until(lambda: cluster.try_latchdb(*arguments, at="eu-1")[0], 20)
    return Verdict(*cluster.try_latchdb(*arguments, at="eu-1"))


if "IS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else []), sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"IS_IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_checks(check_ipv6_names)
