"""Runs the commands and probes that the Helm chart renders as local processes, and checks the Dockerfile's inputs."""

import contextlib
import json
import os
import re
import shutil
import ssl
import subprocess
import urllib.request
from pathlib import Path

import yaml
from local_servers import reserve_port, run_process, wait_until
from servers import CONNECT_BINARY, REPOSITORY, WebhookServer

import latchdb

BINARIES = {"latchdb": os.environ["LATCHDB_BINARY"], "latchdb-connect": CONNECT_BINARY}
POD_ADDRESSES = {f"eu-{index}": f"127.0.0.{index + 2}" for index in range(3)}


def render_chart(directory, values):
    (directory / "values.json").write_text(json.dumps({"image": "latchdb:test", **values}))
    command = ["helm", "template", "eu", REPOSITORY / "deploy/helm/latchdb", "--values", directory / "values.json"]
    return {resource["kind"]: resource for resource in yaml.safe_load_all(subprocess.check_output(command))}


def start_pod(root, name, pod, volumes):
    """Each mount is a directory below `root`. `volumes` has the directory of each Secret and ConfigMap."""
    [container] = pod["containers"]
    sources = {volume["name"]: volume.get("secret") or volume["configMap"] for volume in pod["volumes"]}
    for mount in container["volumeMounts"]:
        Path(f"{root}{mount['mountPath']}").mkdir(parents=True)
        for source_name in sources.get(mount["name"], {}).values():
            shutil.copytree(volumes / source_name, f"{root}{mount['mountPath']}", dirs_exist_ok=True)
    for path in root.rglob("*.toml"):
        path.write_text(re.sub(r'"(/etc|/var)', rf'"{root}\1', path.read_text()))
    program, *arguments = (argument.replace("$(POD_NAME)", name) for argument in container["command"])
    return run_process([BINARIES[program], *(re.sub("^/", f"{root}/", argument) for argument in arguments)])


def passes_probes(pod, address, path=None):
    """`path` replaces that of each probe."""
    [container] = pod["containers"]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    probes = [container[name]["httpGet"] for name in container if name.endswith("Probe")]
    assert probes
    # The kubelet does not verify certificates.
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        for probe in probes:
            opener.open(
                f"{probe['scheme'].lower()}://{address}:{ports[probe['port']]}{path or probe['path']}", timeout=5
            ).close()
    except OSError:
        return False
    return True


def create_secrets(directory, ports):
    """Runs the documented commands, with a `kubectl` that copies the regular files of a directory."""
    tables = [
        f'[[replicas]]\nname = "{name}"\nregion = "eu"\nfailure_group = "{name}"\n'
        + "".join(f'{listener}_address = "{address}:{port}"\n' for listener, port in ports.items())
        for name, address in POD_ADDRESSES.items()
    ]
    (directory / "topology.toml").write_text("".join(tables))
    options = ["--topology=topology.toml", f"--schema={REPOSITORY}/examples/connect/schema.toml"]
    subprocess.run([BINARIES["latchdb"], "init", *options, "--output-directory=production"], cwd=directory, check=True)
    [loop] = re.findall(
        r"^for name .*?^done$", (REPOSITORY / "docs/deployment.md").read_text(), re.DOTALL | re.MULTILINE
    )
    kubectl = 'kubectl() { mkdir -p "volumes/$4"; find "$6" -maxdepth 1 -type f -exec cp {} "volumes/$4" ";"; }\n'
    subprocess.run(["bash", "-ec", kubectl + loop], cwd=directory, check=True)


def test_rendered_pods_pass_their_probes_and_pay_a_prize(tmp_path):
    ports = {name: reserve_port() for name in ["resp", "http", "peer"]}
    addresses = [f"{address}:{ports['resp']}" for address in POD_ADDRESSES.values()]
    create_secrets(tmp_path, ports)
    volumes, production = tmp_path / "volumes", tmp_path / "production"
    with contextlib.ExitStack() as stack:
        webhook = stack.enter_context(WebhookServer())
        config = (
            f'[cluster]\naddresses = {addresses}\nca_file = "/etc/latchdb-connect/secrets/ca.pem"\n'
            'token_file = "/etc/latchdb-connect/secrets/consumer.token"\n'
            f'[sinks.payout]\ntrigger = "prize"\ngroup = "payer"\nwebhook.url = "{webhook.url}"'
        )
        connect = {"config": config, "port": reserve_port(), "listenAddress": "127.0.0.1", "secretName": "payer"}
        resources = render_chart(tmp_path, {"ports": ports, "connect": connect})
        for name in ["payer", "eu-connect"]:
            (volumes / name).mkdir()
        for path in ["ca.pem", "secrets/consumer.token"]:
            shutil.copy(production / path, volumes / "payer")
        for name, text in resources["ConfigMap"]["data"].items():
            (volumes / resources["ConfigMap"]["metadata"]["name"] / name).write_text(text)

        replica, connector = (resources[kind]["spec"]["template"]["spec"] for kind in ["StatefulSet", "Deployment"])
        processes = [stack.enter_context(start_pod(tmp_path / "connect", "connect", connector, volumes))]
        processes += [stack.enter_context(start_pod(tmp_path / name, name, replica, volumes)) for name in POD_ADDRESSES]
        for address in POD_ADDRESSES.values():
            wait_until(lambda: passes_probes(replica, address, "/health"), "the replica is healthy")
            assert not passes_probes(replica, address)
        # No pod is ready before the bootstrap, so its readiness must not delay the start of another.
        assert resources["StatefulSet"]["spec"]["podManagementPolicy"] == "Parallel"
        subprocess.run([BINARIES["latchdb"], "bootstrap", "--cluster-directory", production], check=True)
        for address in POD_ADDRESSES.values():
            wait_until(lambda: passes_probes(replica, address), "the replica passes its probes")
        wait_until(lambda: passes_probes(connector, "127.0.0.1"), "the connector passes its probes")

        token = (production / "secrets/application.token").read_text().strip()
        with latchdb.Client(
            addresses, latchdb.ClientOptions(ca_file=production / "ca.pem", auth_token=token)
        ) as client:
            # The rule `count_result` tallies each result in the derived keyspace `wins`.
            results = [json.dumps({"winner": "ada", "round": index // 64, "match": index % 64}) for index in range(100)]
            client.submit_updates(latchdb.Fill(f"results:{index}", 0, result) for index, result in enumerate(results))
        assert wait_until(webhook.list_keys, "the prize is paid") == ["wins:ada"]
        for process in processes:
            process.terminate()
            assert process.wait(30) == 0
    # A Secret is mounted read-only.
    assert sorted(os.listdir(tmp_path / "eu-0/etc/latchdb/eu-0")) == sorted(os.listdir(volumes / "eu-0"))


def test_chart_without_a_connector_configuration_has_only_replicas(tmp_path):
    assert sorted(render_chart(tmp_path, {})) == ["PodDisruptionBudget", "Service", "StatefulSet"]


def test_dockerfile_has_the_required_compiler_and_copies_the_whole_workspace(tmp_path):
    dockerfile = (REPOSITORY / "Dockerfile").read_text()
    [version] = re.findall(r"FROM rust:([\d.]+)", dockerfile)
    assert f'rust-version = "{version}"' in (REPOSITORY / "Cargo.toml").read_text()
    for name in " ".join(re.findall(r"^COPY (\w.*) \S+$", dockerfile, re.MULTILINE)).split():
        assert f"!{name}" in (REPOSITORY / ".dockerignore").read_text().split()
        subprocess.run(["cp", "-r", REPOSITORY / name, tmp_path], check=True)
    [options] = re.findall(r"RUN cargo build --release (.*)", dockerfile)
    subprocess.run(["cargo", "tree", *options.split()], cwd=tmp_path, check=True, stdout=subprocess.DEVNULL)
