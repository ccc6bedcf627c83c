"""No command of a client or an import changes a derived keyspace, skips a rule's event, or ends its target early.

Steps: send such commands through RESP, HTTP, the Python library and the command line. Then seal the source, and the
target that is not derived.
Promises: G3, G5.
Expected: each gets its error, and the only valid result counts once.

Tags: wrong, no_control
"""

import json

from harness import Cluster, Verdict, import_client, run_checks
from resp import Error
from rule_season import SEASON_SCHEMA, combine_verdicts, format_result

CAREER_SCHEMA = """
[keyspaces.career]
type = "tally"
sealable = true

[keyspaces.results.triggers.count_career]
outcome = "decided"
updates = [{ key = "career:{value.winner}", event_id = "{event_id}" }]
"""


def check_refusals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SEASON_SCHEMA + CAREER_SCHEMA)
    valid, other = format_result(0, "ada"), format_result(0, "bob")
    cluster.write_updates(
        "eu-1", ("FILL", "results:1", 0, valid), ("FILL", "results:1", 0, other), ("SEAL", "results:1")
    )
    cluster.require_replies(["eu-1"], ("FINAL", "results:1"), Error("CONFLICT"))
    expected = {
        ("TALLY", "wins:ada", "1/0"): Error("WRONGTYPE"),
        ("SEAL", "wins:ada"): Error("WRONGTYPE"),
        ("FILL", "rounds:r0", 0, "ada"): Error("WRONGTYPE"),
        ("SEAL", "career:ada"): Error("ERR"),
        ("FILL", "results:2", 0, "ada"): Error("ERR"),
        ("FILL", "results:2", 0, json.dumps({"winner": "ada", "round": "r0", "match": 8})): Error("ERR"),
        ("FILL", "results:2", 0, format_result(1, "undefined")): Error("ERR"),
        ("RULE", "results:1", 0, "ada"): Error("ERR"),
        ("FEEDACK", "count_result", "$rule", "results:1"): Error("ERR"),
        ("ADMIN", json.dumps({"request": "apply_rule_updates", "updates": ""})): Error("NOPERM"),
        ("TALLY", "career:ada", "earlier"): "OK",
        ("RULE", "results:1", 0, valid): "OK",
    }
    replies = {command: cluster.execute_command("eu-1", *command) for command in expected}
    faults: list[object] = [(command, reply) for command, reply in replies.items() if reply != expected[command]]

    body = {"updates": [{"command": "tally", "key": "wins:ada", "event_id": "x"}]}
    faults += [reply for reply in [cluster.send_http_request("eu-1", "/v1/updates", body)] if "WRONGTYPE" not in reply]
    latchdb = import_client()
    with latchdb.Client(cluster.list_addresses()) as client:
        try:
            client.tally_event("wins:ada", "x")
            faults.append("the library's tally succeeded")
        except latchdb.WrongTypeError:
            pass

    wins = cluster.write_file("wins.csv", "key,value,event_id\nwins:ada,5,old\n")
    results = cluster.write_file("results.jsonl", json.dumps({"key": "results:3", "index": 0, "value": valid}) + "\n")
    for arguments, text in [
        (("import", wins, "--deliver-events"), "derived"),
        (("import", results, "--acknowledge-events"), "--no-backfill"),
        (("schema", "seal", "career", "--yes"), "can still write"),
        (("schema", "seal", "wins", "--yes"), "can still write"),
        (("schema", "retire", "career", "--yes", "--discard-events"), "can still write"),
    ]:
        has_succeeded, output = cluster.try_latchdb(*arguments, at="eu-1")
        faults += [(arguments, output)] if has_succeeded or text not in output else []

    for keyspace in ["results", "career"]:
        cluster.run_latchdb("schema", "seal", keyspace, "--yes", at="eu-1")
    finals = [
        cluster.check_replies(["eu-2"], ("FINAL", key), total) for key, total in [("wins:ada", 1), ("career:ada", 2)]
    ]
    return combine_verdicts(*finals, Verdict(not faults, f"{len(faults)} unexpected results {faults}"))


run_checks(check_refusals)
