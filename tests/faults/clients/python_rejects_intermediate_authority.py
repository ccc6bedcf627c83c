"""The Python client accepts the `ca.pem` that replicas and the command line accept, also if it has only an intermediate authority.

Steps: a company's root signs an authority for this cluster alone. Put that into `ca.pem`, issue each replica a certificate with
`set-address`, and restart. Send an update with the Python client. CONTROL=1 also puts the root into `ca.pem`.
Promise: docs/security.md ("an authority that signs only for this cluster").
Expected: the update succeeds. It needs `openssl` 3.

Tags: promise
"""

import shutil
import subprocess

from harness import EU_NAMES, Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL, NamedRegion

latchdb = import_client()


def create_authority(cluster: Cluster, name: str, *options: str) -> str:
    command = [
        "openssl",
        "req",
        "-x509",
        "-config",
        "/dev/null",
        "-newkey",
        "rsa:2048",
        "-noenc",
        "-subj",
        f"/CN={name}",
    ]
    command += ["-keyout", f"{name}.key", "-out", f"{name}.pem", "-addext", "basicConstraints=critical,CA:TRUE"]
    command += ["-addext", "keyUsage=critical,keyCertSign", *options]
    subprocess.run(command, cwd=cluster.directory, check=True, capture_output=True)
    return (cluster.directory / f"{name}.pem").read_text()


def check_intermediate(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    region.start_replicas()
    root_text = create_authority(cluster, "root")
    ca_text = create_authority(cluster, "issuer", "-CA", "root.pem", "-CAkey", "root.key") + root_text * IS_CONTROL
    cluster.environment["LATCHDB_CA_FILE"] = str(shutil.copy(region.ca_path, cluster.directory / "old.pem"))
    region.ca_path.write_text(ca_text)
    shutil.copy(cluster.directory / "issuer.key", region.output_directory / "secrets/ca.key")
    cluster.run_latchdb(
        "replica", "set-address", "--topology", "topology.toml", "--cluster-directory", "output", at="eu-1"
    )
    cluster.kill_replicas(*EU_NAMES)
    for name in EU_NAMES:
        shutil.copytree(
            region.output_directory / "certificates" / name, cluster.get_directory(name), dirs_exist_ok=True
        )
        shutil.copy(region.ca_path, cluster.get_directory(name))
    cluster.environment["LATCHDB_CA_FILE"] = str(region.ca_path)
    cluster.start_replicas(*EU_NAMES)
    require_equal(wait_until(lambda: cluster.try_latchdb("status", at="eu-1")[0], 30), True, "`status` with ca.pem")
    region.mock_python_resolver()
    options = latchdb.ClientOptions(ca_file=region.ca_path, auth_token=region.token)
    try:
        latchdb.Client(cluster.list_addresses(), options).tally_event("wins:ada", "match-1")
    except latchdb.NoAuthError as error:
        return Verdict(False, f"the command line connects, but the Python client gets {error}")
    return Verdict(True, "the update is acknowledged")


run_checks(check_intermediate)
