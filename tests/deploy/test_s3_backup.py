"""`backup`, `restore` and `export` against `rclone serve s3`."""

import http.client
import os
import random
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_servers import is_listening, reserve_port, run_process, wait_until
from servers import REPOSITORY

import latchdb
from latchdb.testing import start_cluster

URL = "s3://backups/2027/daily 1.backup"


@pytest.fixture
def s3_port(tmp_path):
    (tmp_path / "s3/backups").mkdir(parents=True)
    port = reserve_port()
    with run_process(["rclone", "serve", "s3", tmp_path / "s3", f"--addr=127.0.0.1:{port}", "--auth-key=user,secret"]):
        wait_until(lambda: is_listening(port), "rclone listens")
        yield port


@pytest.fixture
def run_latchdb(tmp_path, s3_port):
    """The cluster has 300 keys, with 18.6 MiB of random values, which need three parts."""
    with start_cluster(REPOSITORY / "examples/connect/schema.toml") as cluster:
        generator = random.Random(1)
        with latchdb.Client(cluster.list_addresses()) as client:
            for index in range(297):
                client.fill_slot(f"verdicts:{index}", 0, generator.randbytes(65536))
            # The rule `count_result` writes one key in each of the derived keyspaces `wins` and `rounds`.
            client.fill_slot("results:m1", 0, '{"winner":"ada","round":"r1","match":0}')
            assert client.check_at_least("wins:ada", 1, wait_seconds=60) == latchdb.YES
            wait_until(lambda: client.get_filled_slots("rounds:r1"), "the rule fills rounds:r1")

        def run_command(*arguments, port=s3_port, secret="secret"):
            environment = {
                "LATCHDB_ADDRESS": cluster.list_addresses()[0],
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": "user",
                "AWS_SECRET_ACCESS_KEY": secret,
            }
            command = [cluster.binary, *arguments]
            process = subprocess.run(
                command, env=environment, cwd=tmp_path, capture_output=True, text=True, check=False
            )
            if process.returncode != 0:
                raise RuntimeError(process.stderr)
            return process.stdout

        yield run_command


def list_objects(tmp_path):
    return [name for _, _, names in os.walk(tmp_path / "s3") for name in names]


def test_backup_is_restored_whole_and_not_overwritten(tmp_path, run_latchdb):
    assert "Wrote 300 keys" in run_latchdb("backup", URL)
    assert list_objects(tmp_path) == ["daily 1.backup"]
    with pytest.raises(RuntimeError, match="exists, and is not overwritten"):
        run_latchdb("backup", URL)
    rows = sorted(run_latchdb("export", "--backup-file", URL).splitlines())
    assert len(rows) == 300 and rows == sorted(run_latchdb("export").splitlines())

    tables = [
        f'[[replicas]]\nname = "{name}"\nregion = "eu"\nfailure_group = "{name}"\n'
        + "".join(f'{listener}_address = "127.0.0.1:{reserve_port()}"\n' for listener in ["peer", "resp", "http"])
        for name in "abc"
    ]
    (tmp_path / "topology.toml").write_text("".join(tables))
    run_latchdb("restore", URL, "--topology=topology.toml", "--output-directory=restored", "--insecure")
    commands = [
        [os.environ["LATCHDB_BINARY"], "serve", "--config", tmp_path / "restored/replicas" / name] for name in "abc"
    ]
    address = tables[0].split('resp_address = "')[1].split('"')[0]
    with run_process(commands[0]), run_process(commands[1]), run_process(commands[2]):
        wait_until(lambda: is_listening(int(address.split(":")[1])), "the restored replica listens")
        assert sorted(run_latchdb("export", "--address", address).splitlines()) == rows


def test_failed_backup_leaves_no_object(tmp_path, run_latchdb, s3_port):
    requests = []

    class RejectingProxy(BaseHTTPRequestHandler):
        """Forwards every request but that for the second part."""

        def do_PUT(self):
            requests.append(self.command)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "partNumber=2" in self.path:
                return self.send_error(403)
            connection = http.client.HTTPConnection("127.0.0.1", s3_port)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            self.send_header("ETag", response.headers.get("ETag", ""))
            self.end_headers()
            self.wfile.write(response.read())
            connection.close()

        do_HEAD = do_POST = do_DELETE = do_PUT

    with ThreadingHTTPServer(("127.0.0.1", 0), RejectingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with pytest.raises(RuntimeError, match="cannot upload"):
            run_latchdb("backup", URL, port=proxy.server_port)
        proxy.shutdown()
    assert "DELETE" in requests
    with pytest.raises(RuntimeError, match="cannot check whether"):
        run_latchdb("backup", URL, secret="wrong")
    with pytest.raises(RuntimeError, match="cannot connect"):
        run_latchdb("backup", URL, f"--address=127.0.0.1:{reserve_port()}")
    with pytest.raises(RuntimeError, match="names no object"):
        run_latchdb("backup", "s3://backups/")
    assert list_objects(tmp_path) == []
    with pytest.raises(RuntimeError, match="not found"):
        run_latchdb("export", "--backup-file", URL)
