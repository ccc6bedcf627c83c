"""A later backup in a directory or under an S3 prefix has only what is new, and a restore needs its whole chain.

Steps: write 200,000 keys, and take a backup. Twice change a few keys, and take a backup at another replica. In S3, also omit the final slash.
Then restore with the first part missing, with one flipped bit in the second, and from a part alone.
Flip a bit in the first part, and take a backup with `--no-verify` and one without. Restore the last backup, repair the bit, and restore the second and the third.
Promise: O15.
Expected: a later part has under 5% of the size of the first. Each faulty restore names the part, and creates nothing. The others
have exactly the updates before their backup. The backup without the slash is refused.
The last backup names the damaged part, and is restored although that part stays damaged.

Tags: loss, no_control
"""

import time
from pathlib import Path

from fault_steps import create_writer
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks
from known_defaults_support import start_restored_cluster
from reports_support import S3Server
from scale_support import encode_tally, load_updates


def require_refusal(cluster: Cluster, location: str, expected_text: str) -> None:
    replicas, cluster.replicas = cluster.replicas, dict(cluster.replicas)
    topology, cluster.replicas = cluster.write_restored_topology(*EU_NAMES), replicas
    is_restored, output = cluster.try_latchdb(
        "restore", location, "--topology", topology, "--output-directory", "refused"
    )
    is_refused = not is_restored and expected_text in output and not (cluster.directory / "refused").exists()
    require_equal(is_refused, True, f"a refusal with {expected_text!r}: {output}")


def check_chain(cluster: Cluster, location: str, server: S3Server | None) -> Verdict:
    def read_files() -> dict[str, bytes]:
        if server:
            return {Path(key).name: data for key, data in server.objects.items()}
        return {path.name: path.read_bytes() for path in (cluster.directory / location).iterdir()}

    def replace_file(name: str, data: bytes | None) -> None:
        key, path = location.removeprefix("s3:/") + name, cluster.directory / location / name
        if server:
            server.objects.pop(key, None)
            server.objects.update({} if data is None else {key: data})
        else:
            path.unlink() if data is None else path.write_bytes(data)

    def flip_bit(name: str, offset: int) -> None:
        data = bytearray(files[name])
        data[offset] ^= 1
        replace_file(name, bytes(data))

    cluster.start_regions("eu")
    load_updates(
        cluster.get_address("eu-1"), (encode_tally(b"wins:%d" % index, b"match-0") for index in range(200_000))
    )
    writer = create_writer(cluster, "eu-1")
    for number, name in enumerate(EU_NAMES, start=1):
        cluster.write_updates(
            "eu-1", ("TALLY", "wins:7", f"match-{number}"), ("INCRBY", "shots:ada", 10, "DOT", writer, number)
        )
        time.sleep(1.5)
        cluster.run_latchdb("backup", location, at=name)
    if server and cluster.try_latchdb("backup", location.rstrip("/"), at="eu-1")[0]:
        return Verdict(False, "a backup without the final slash has written an object that hides the chain in MinIO")
    files = read_files()
    parts = sorted(name for name in files if name.endswith(".part"))
    sizes = [len(files[name]) for name in parts]
    require_equal(len(sizes) == 3 and max(sizes[1:]) < sizes[0] / 20, True, f"small later parts in {sizes}")
    replace_file(parts[0], None)
    require_refusal(cluster, location, f'"{parts[0]}" is missing')
    replace_file(parts[0], files[parts[0]])
    flip_bit(parts[1], -20)
    require_refusal(cluster, location, f'"{parts[1]}" is damaged')
    replace_file(parts[1], files[parts[1]])
    require_refusal(cluster, location + parts[2], "one part of a backup")
    flip_bit(parts[0], sizes[0] // 2)
    is_written, output = cluster.try_latchdb("backup", location, "--no-verify", at="eu-1")
    require_equal(is_written and "is damaged" not in output, True, f"a backup that reads no earlier part: {output}")
    is_written, output = cluster.try_latchdb("backup", location, at="eu-1")
    if not (is_written and f'"{parts[0]}" is damaged' in output and "needs no earlier backup" in output):
        return Verdict(False, f"expected a full backup that names the damaged part {parts[0]}: {output}")
    for argument, number in [(location, 3), (location + "00000002.backup", 2), (location + "00000003.backup", 3)]:
        start_restored_cluster(cluster, argument, "--regions", "eu")
        queries = [("PROGRESS", key) for key in ("wins:7", "wins:199999", "shots:ada")]
        replies = [cluster.execute_command("eu-1", *query) for query in queries]
        require_equal(replies, [1 + number, 1, 10 * number], f"totals from {argument}")
        replace_file(parts[0], files[parts[0]])
    return Verdict(True, f"the parts in {location} have {sizes} bytes")


def check_directory(cluster: Cluster) -> Verdict:
    return check_chain(cluster, "daily/", None)


def check_s3_prefix(cluster: Cluster) -> Verdict:
    return check_chain(cluster, "s3://bucket/daily/", S3Server(cluster))


run_checks(check_directory, check_s3_prefix)
