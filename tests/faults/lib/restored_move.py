"""The steps of the scripts about a schema file that names the destination of a move since a backup."""

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict

CUPS = 'cups = { type = "slots(1)" }\n'
MOVE = ("schema", "move", "wins", "wins_v2", "--schema", "moved.toml", "--yes", "--timeout-seconds", 15)
APPLY = ("schema", "apply", "applied.toml")


def check_procedure(cluster: Cluster, trigger: str) -> Verdict:
    schema = f'[keyspaces]\nwins = {{ type = "tally"{trigger} }}\n'
    moved_schema = f'[keyspaces]\nwins_v2 = {{ type = "tally", max_amount = 1{trigger} }}\n'
    cluster.start_regions("eu", schema=schema)
    cluster.write_file("moved.toml", moved_schema)
    cluster.write_file("applied.toml", (schema if IS_CONTROL else moved_schema) + CUPS)
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    cluster.run_latchdb("backup", "cluster.backup", at="eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-2"))
    for arguments in (APPLY, MOVE) if IS_CONTROL else (MOVE, APPLY):
        cluster.run_latchdb(*arguments, at="eu-1")
    cluster.write_updates("eu-1", ("TALLY", "wins_v2:ada", "match-3"), ("FILL", "cups:1", 0, "ada"))

    cluster.restore_backup("cluster.backup", *EU_NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.try_latchdb("bootstrap", "--cluster-directory", "restored")
    cluster.require_readiness(*EU_NAMES)
    if trigger and not IS_CONTROL:
        has_applied, output = cluster.try_latchdb(*APPLY, at="eu-1")
        if has_applied or "schema move" not in output:
            return Verdict(False, f"before the move, schema apply prints: {output}")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-2"))
    results = [
        cluster.try_latchdb(*arguments, at="eu-1") for arguments in ((APPLY, MOVE) if IS_CONTROL else (MOVE, APPLY))
    ]
    cluster.execute_command("eu-1", "TALLY", "wins_v2:ada", "match-3")
    fill_reply = cluster.execute_command("eu-1", "FILL", "cups:1", 0, "ada")
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    failures = [output for has_succeeded, output in results if not has_succeeded]
    reply = cluster.execute_command("eu-1", "ATLEAST", "wins_v2:ada", 3, "WAIT", 3000)
    summary = f"failed steps: {failures}; the replayed FILL replies {fill_reply}; ATLEAST wins_v2:ada 3 replies {reply}"
    return Verdict(not failures and fill_reply == "OK" and reply == 1, summary)
