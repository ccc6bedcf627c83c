"""A sealed keyspace answers `RULE` and an import after the loss of its home region.

Steps: dispute a round whose home is us, seal the keyspace, and take a backup. Send a `RULE`, and run `remove-region us`. Repeat that ruling,
send a rival one, and import a row that the value contains. Restore the backup on eu and ap, and send rival rulings to both regions at once.
Then try to add a region us. CONTROL=1 omits the removal, and ends before the restore.
Promises: O5, G1, G5, and step 7 of docs/backup.md#restore.
Expected: the repetition and the import succeed, and the rival gets `SEALED`. After the restore, exactly one ruling gets `OK`, it is the
outcome in both regions, and the addition is refused.

Tags: promise
"""

from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from known_defaults_support import start_restored_cluster
from membership_changes import write_topology
from resp import Error, Reply

SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", requires_seal = true, home_region = "us" }
laps = { type = "max", home_region = "us", triggers.prize = { at_least = 1, groups = ["payer"] } }
"""
PLAYERS = ["ada", "bob"]


def send_ruling(cluster: Cluster, name: str, player: str) -> Reply:
    """Repeats the ruling until it has a definite reply, and returns the last reply."""
    replies = []

    def has_definite_reply() -> bool:
        replies.append(cluster.execute_command(name, "RULE", "rounds:1", 0, player))
        return replies[-1] in ("OK", Error("SEALED"))

    wait_until(has_definite_reply, 10)
    return replies[-1]


def check_restored_cluster(cluster: Cluster) -> Verdict:
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu,ap", "--round-trip-ms", 100)
    cluster.accept_loss("eu-1")
    with ThreadPoolExecutor() as executor:
        replies = list(executor.map(send_ruling, [cluster] * 2, ["eu-1", "ap-1"], PLAYERS))
    if replies not in (["OK", Error("SEALED")], [Error("SEALED"), "OK"]):
        return Verdict(False, f"after the restore, the rulings get {list(map(str, replies))}, expected OK and SEALED")
    topology = write_topology(cluster, "us", {f"us-{index}": f"group-{index}" for index in (1, 2, 3)})
    options = ("--topology", topology, "--cluster-directory", "restored-daily/deployment")
    is_added, output = cluster.try_latchdb("replica", "add", *options, at="eu-1")
    if is_added or "another region name" not in output:
        return Verdict(False, f"the addition of us prints: {output}")
    return cluster.check_replies(["eu-1", "ap-1"], ("OUTCOME", "rounds:1"), [PLAYERS[replies.index("OK")]])


def check_rulings(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates("us-1", *(("FILL", "rounds:1", 0, player) for player in PLAYERS))
    import_command = ("import", cluster.write_file("laps.csv", "key,value\nlaps:ada,1\n"), "--acknowledge-events")
    cluster.run_latchdb(*import_command, at="us-1")
    for keyspace in ("rounds", "laps"):
        cluster.run_latchdb("schema", "seal", keyspace, "--yes", at="eu-1")
    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    cluster.require_replies(["us-1"], ("RULE", "rounds:1", 0, "ada"), "OK")
    if not IS_CONTROL:
        cluster.run_latchdb("replica", "remove-region", "us", "--yes", at="eu-1")
    replies = [send_ruling(cluster, "eu-1", player) for player in PLAYERS]
    is_imported, output = cluster.try_latchdb(*import_command, at="us-1" if IS_CONTROL else "eu-1")
    summary = f"the rulings get {list(map(str, replies))}, and the import prints: {output}"
    verdict = Verdict(replies == ["OK", Error("SEALED")] and is_imported, summary)
    return verdict if IS_CONTROL or not verdict.holds else check_restored_cluster(cluster)


run_checks(check_rulings)
