"""After the documented replacement of the certificate authority, `replica add` and `set-address` issue usable certificates.

Steps: create an ECDSA P-256 authority with `openssl`, and follow docs/security.md: trust both, replace the certificates, remove the
old authority, and replace `ca.pem` and `secrets/ca.key` in the cluster directory. Then add a replica, and start it. In a
second check, restart a member with the certificate from `set-address`. In a third, `openssl verify` checks the certificates
of root and intermediate authorities with other key formats and subjects, for a host name with capitals and a final dot.
CONTROL=1 gives the authority the old one's subject, and derives its key identifier as `init` does.
Promise: O23, S6, docs/security.md ("from which new replicas get theirs").
Expected: the replica starts. It needs `openssl` 3.

Tags: promise
"""

import hashlib
import json
import shutil
import signal
import subprocess
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL, LISTENERS, NamedRegion


def run_openssl(cluster: Cluster, *arguments: str) -> bytes:
    return subprocess.run(["openssl", *arguments], cwd=cluster.directory, check=True, capture_output=True).stdout


def create_certificate(cluster: Cluster, name: str, subject: str, *options: str) -> None:
    key_file = f"{name}.key"
    run_openssl(cluster, "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", key_file)
    if IS_CONTROL:
        public_key = run_openssl(cluster, "pkey", "-in", key_file, "-pubout", "-outform", "DER")
        options += ("-addext", f"subjectKeyIdentifier={hashlib.sha256(public_key).hexdigest()[:40]}")
    # The default configuration would add key identifiers of its own.
    options += ("-config", "/dev/null")
    run_openssl(cluster, "req", "-x509", "-key", key_file, "-out", f"{name}.pem", "-subj", f"/CN={subject}", *options)


def replace_authority(region: NamedRegion) -> None:
    cluster = region.cluster
    cluster_id = json.loads((region.output_directory / "genesis.json").read_text())["cluster_id"]
    subject = f"latchdb cluster {cluster_id:016x}" if IS_CONTROL else "Example CA"
    create_certificate(cluster, "authority", subject, "-addext", "basicConstraints=critical,CA:TRUE")
    old_text, new_text = region.ca_path.read_text(), (cluster.directory / "authority.pem").read_text()

    def reload_replicas(ca_text: str) -> None:
        for name in EU_NAMES:
            (cluster.get_directory(name) / "ca.pem").write_text(ca_text)
            cluster.processes[name].send_signal(signal.SIGHUP)
        time.sleep(1)

    reload_replicas(old_text + new_text)
    for name in EU_NAMES:
        create_certificate(
            *(cluster, name, name, "-CA", "authority.pem", "-CAkey", "authority.key"),
            *("-addext", "basicConstraints=critical,CA:FALSE", "-addext", "extendedKeyUsage=serverAuth,clientAuth"),
            *("-addext", f"subjectAltName=DNS:{name}.replica.latchdb.internal,DNS:{name}.example.com"),
        )
        for extension in "pem", "key":
            shutil.copy(cluster.directory / f"{name}.{extension}", cluster.get_directory(name) / f"replica.{extension}")
    reload_replicas(old_text + new_text)
    reload_replicas(new_text)
    region.ca_path.write_text(new_text)
    shutil.copy(cluster.directory / "authority.key", region.output_directory / "secrets/ca.key")
    require_equal(region.execute_command(region.get_address("eu-1"), "TALLY", "wins:ada", 1), "OK", "TALLY")


def run_member_action(cluster: Cluster, action: str, name: str) -> NamedRegion:
    """Replaces the authority of a new region, and then runs `replica ACTION` for the replica `name`."""
    region = NamedRegion(cluster)
    region.start_replicas()
    replace_authority(region)
    region.ips.setdefault(name, "127.0.0.14")
    region.publish_names(*region.ips)
    fields = {"name": name, "region": "eu", "failure_group": "group-eu-3"}
    fields |= {f"{listener}_address": f"{name}.example.com:{port}" for listener, port in region.ports.items()}
    fields |= {f"listen.{listener}": region.get_address(name, listener) for listener in LISTENERS}
    path = cluster.write_file("member.toml", "[[replicas]]\n" + "".join(f'{key} = "{fields[key]}"\n' for key in fields))
    cluster.run_latchdb("replica", action, "--topology", path, "--cluster-directory", "output", at="eu-1")
    cluster.replicas[name] = {**fields, "config_file": region.output_directory / f"replicas/{name}/latchdb.toml"}
    return region


def check_start(region: NamedRegion, action: str, name: str) -> Verdict:
    cluster = region.cluster
    cluster.start_replicas(name)
    wait_until(lambda: cluster.has_exited(name) or region.are_ready(name), 60)
    if region.are_ready(name):
        return Verdict(True, f"{name} is ready after {action}")
    last_line = (cluster.directory / f"{name}.log").read_text().splitlines()[-1]
    return Verdict(False, f"{action} succeeded, but {name} does not start: {last_line.split('/')[-1]}")


def check_added_replica(cluster: Cluster) -> Verdict:
    return check_start(run_member_action(cluster, "add", "eu-4"), "add", "eu-4")


def check_reissued_certificate(cluster: Cluster) -> Verdict:
    region = run_member_action(cluster, "set-address", "eu-3")
    cluster.kill_replicas("eu-3")
    shutil.copytree(region.output_directory / "certificates/eu-3", cluster.get_directory("eu-3"), dirs_exist_ok=True)
    return check_start(region, "set-address", "eu-3")


def check_other_authorities(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster, "example.com" if IS_CONTROL else "Example.COM.")
    region.start_replicas()
    create_certificate(cluster, "root", "Root", "-addext", "basicConstraints=critical,CA:TRUE")
    key_path, certificate_path = "output/secrets/ca.key", "output/certificates/eu-3/replica.pem"
    old_text = region.ca_path.read_text()
    for key_command, subject, is_intermediate in (
        (f"genrsa -traditional -out {key_path} 2048", "/DC=com/DC=example/OU=a/OU=b/CN=RSA", False),
        (f"ecparam -genkey -name secp384r1 -out {key_path}", "/C=NO/O=Example+CN=Intermediate", True),
        (f"genpkey -algorithm ed25519 -out {key_path}", "/CN=Ed25519", False),
    ):
        trusted_path = str(region.ca_path)
        if not IS_CONTROL:
            run_openssl(cluster, *key_command.split())
            run_openssl(
                *(cluster, "req", "-x509", "-key", key_path, "-out", "authority.pem", "-subj", subject),
                *("-config", "/dev/null", "-addext", "basicConstraints=critical,CA:TRUE"),
                *(("-CA", "root.pem", "-CAkey", "root.key") if is_intermediate else ()),
            )
            region.ca_path.write_text(old_text + (cluster.directory / "authority.pem").read_text())
            trusted_path = "root.pem" if is_intermediate else "authority.pem"
        has_succeeded, output = cluster.try_latchdb(
            "replica", "set-address", "--topology", "topology.toml", "--cluster-directory", "output", at="eu-1"
        )
        if not has_succeeded:
            return Verdict(False, f"set-address fails with {subject}: {output}")
        try:
            run_openssl(
                *(cluster, "verify", "-CAfile", trusted_path, "-untrusted", certificate_path, "-purpose", "sslserver"),
                *("-verify_hostname", "eu-3.example.com", certificate_path),
            )
        except subprocess.CalledProcessError as error:
            return Verdict(False, f"OpenSSL rejects the certificate from {subject}: {error.stderr.decode()}")
    return Verdict(True, "OpenSSL accepts the certificate of each authority")


run_checks(check_added_replica, check_reissued_certificate, check_other_authorities)
