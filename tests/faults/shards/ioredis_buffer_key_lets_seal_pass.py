"""With ioredis `Cluster` and the function of docs/shards.md, a `SEAL` of a `Buffer` key keeps its order when the master changes.

Steps: start two shards, and stop the first replica of shard 0. An ioredis client corks its socket to the master, which delays its `TALLY`.
The stopped replica starts. The client refreshes its slots until they name that one as the master, and sends a `SEAL`. Each command has its
own `Buffer` with the same key. One second later, the client uncorks the socket.
CONTROL=1 passes the key as a string.
Promises: H14, Q21, and docs/shards.md#clients (a `SEAL` "awaits the earlier commands of that key").
Expected: the `TALLY` and the `SEAL` get `OK`.
It needs `node`, and `npm install` in clients/interop/node.

Tags: wrong
"""

import json
import re
from pathlib import Path

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from reports_support import start_ioredis_program
from sharded_cluster import compute_slot, start_shards

SCHEMA = '[keyspaces.wins]\ntype = "tally"\nsealable = true\n'
PROGRAM = """
const sleep = (duration_ms) => new Promise((resolve) => setTimeout(resolve, duration_ms));
async function sealKey() {
  const createKey = () => (parameters.is_control ? parameters.key : Buffer.from(parameters.key));
  const sendCommand = (name, ...rest) => getReply(sendKeyedCommand(client, name, createKey(), ...rest));
  await sendCommand("ATLEAST", 1, "AFTER", "new");
  const getMaster = () => client.slots[parameters.slot][0];
  const firstMaster = getMaster();
  const { stream } = client.nodes("master").find(({ options }) => `${options.host}:${options.port}` === firstMaster);
  stream.cork();
  console.log(firstMaster);
  await new Promise((resolve) => process.stdin.once("data", resolve));
  const replies = [sendCommand("TALLY", "match-1")];
  while (getMaster() === firstMaster) {
    await sleep(200);
    await new Promise((resolve) => client.refreshSlotsCache(resolve));
  }
  replies.push(sendCommand("SEAL"));
  await sleep(1000);
  stream.uncork();
  return Promise.all(replies);
}
sealKey().then(printResult);
"""


def check_replies(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    key, (stopped_name, master, _) = shards.build_key("wins:#", 0), shards.list_names(0)
    cluster.run_action("stop", stopped_name)
    cluster.require_replies([master], ("TALLY", shards.build_key("wins:probe-#", 0), "match-0"), "OK")
    require_equal(wait_until(lambda: cluster.get_metric(master, "latchdb_ready"), 20), True, f"readiness of {master}")
    [documented_function] = re.findall(r"```js\n(.*?)```", Path("docs/shards.md").read_text(), re.DOTALL)
    parameters = {"address": cluster.get_address(master), "key": key, "slot": compute_slot(key)}
    process = start_ioredis_program(cluster, documented_function + PROGRAM, is_control=IS_CONTROL, **parameters)
    require_equal(process.stdout.readline().strip(), cluster.get_address(master), "the first master")
    cluster.start_replicas(stopped_name)
    print("start", file=process.stdin, flush=True)
    tally_reply, seal_reply = json.loads(process.stdout.readline())
    summary = f"the TALLY got {tally_reply} and the later SEAL got {seal_reply}, expected OK for both"
    return Verdict(tally_reply == seal_reply == "OK", summary)


run_checks(check_replies)
