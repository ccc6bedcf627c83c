"""A session from a dark region uses surviving keyspaces elsewhere, and its token still covers its ordinary updates.

Steps: cut eu off, and raise an ordinary maximum there. Pass that token through each kind of request in us, and then read the maximum.
CONTROL=1 cuts nothing off.
Promise: D3, G4.
Expected: each request succeeds. The maximum reads LAGGING or yes with every returned token, also within a compound query.

Tags: wrong
"""

import json
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, require_equal, run_checks
from region_outages import cut_off_regions, list_seal_failures, repeat_update, start_spanning_cluster
from resp import Command, Error

ORDINARY_QUERY = ("ATLEAST", "best:ada", 7)
SURVIVING_QUERY = ("ATLEAST", "wins:ada", 1)
ORDINARY_QUERIES = [
    ORDINARY_QUERY,
    ("ALLOF", 2, *SURVIVING_QUERY, *ORDINARY_QUERY),
    ("ANYOF", 2, "ATLEAST", "wins:ada", 99, *ORDINARY_QUERY),
]
HTTP_REQUESTS = {
    "queries": [{"command": "atleast", "key": "wins:ada", "threshold": 1}],
    "updates": [{"command": "tally", "key": "wins:http", "event_id": "match"}],
}


def check_tokens(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    _, token = repeat_update(cluster, "eu-1", ("TALLY", "wins:ada", "match", "AFTER", "new"))
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
    _, token = repeat_update(cluster, "eu-1", ("MAX", "best:ada", 7, "AFTER", token))
    require_equal(list_seal_failures(cluster, ["us-1", "us-spanning"], "rounds:dark"), [], "seals in us")

    failures, reads = [], []
    for name in ("us-1", "us-spanning"):
        requests: list[Command] = [SURVIVING_QUERY, ("FINAL", "rounds:dark-us-1"), ("FEED", "prize", "payer")]
        requests += [("ATLEAST", "wins:ada", 99, "WAIT", 50), ("ALLOF", 1, *SURVIVING_QUERY)]
        requests += [("FILL", f"rounds:{name}", 0, "ada"), ("TALLY", f"wins:{name}", "match")]
        requests += [("INCRBY", "points:ada", 1, "DOT", create_writer(cluster, name), 1)]
        requests += [("FEEDACK", "prize", "payer", "wins:ada")]
        for request in requests:
            reply = cluster.execute_command(name, *request, "AFTER", token)
            if isinstance(reply, Error):
                failures.append(f"{request[:2]} at {name} replies {reply}")
                continue
            *_, session_token = cluster.open_session(name).execute_pipeline([("SESSION", token), request, ("SESSION",)])
            reads += [
                (name, request[0], reply[1] if reply else token),
                (name, f"SESSION and {request[0]}", session_token),
            ]
        for kind, items in HTTP_REQUESTS.items():
            body = json.loads(cluster.send_http_request(name, f"/v1/{kind}", {kind: items, "after": token}))
            if [result["status"] for result in body.get("results", [])] in (["yes"], ["acknowledged"]):
                reads.append((name, f"HTTP {kind}", body["token"]))
            else:
                failures.append(f"HTTP {kind} at {name} replies {body}")

    def read_maximum(name: str, source: str, next_token: str, query: Command) -> None:
        reply = cluster.execute_command(name, *query, "AFTER", next_token)
        if reply != Error("LAGGING") and (isinstance(reply, Error) or reply[0] != 1):
            failures.append(f"with the token of {source} at {name}, {query[0]} of the maximum replies {reply!s:.60}")

    with ThreadPoolExecutor(200) as executor:
        futures = [executor.submit(read_maximum, *read, query) for read in reads for query in ORDINARY_QUERIES]
    for future in futures:
        future.result()
    return Verdict(not failures, f"{len(failures)} failures with {len(reads)} tokens: {failures[:4]}")


run_checks(check_tokens)
