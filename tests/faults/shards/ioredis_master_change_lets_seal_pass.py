"""With ioredis `Cluster` and the function of docs/shards.md, a `SEAL` keeps its order when the master changes.

Steps: start two shards, and freeze the master of shard 0. An ioredis client sends a `TALLY`, refreshes its slots until they name
another master, and sends a `SEAL` and a second `TALLY`. One second later, the old master resumes. CONTROL=1 freezes nothing.
Promises: H14, H7 (pipelines keep their order within a shard) and Q21.
Expected: the first `TALLY` and the `SEAL` get `OK`, the second `TALLY` gets `SEALED`, and the final value is 1.
It needs `node`, and `npm install` in clients/interop/node.

Tags: wrong
"""

import json
import re
from pathlib import Path

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks
from reports_support import start_ioredis_program
from sharded_cluster import compute_slot, start_shards

SCHEMA = '[keyspaces.wins]\ntype = "tally"\nsealable = true\n'
EXPECTED_REPLIES = ["OK", "OK", "SEALED", 1]
PROGRAM = """
const sleep = (duration_ms) => new Promise((resolve) => setTimeout(resolve, duration_ms));
async function sealKey() {
  const sendCommand = (name, ...rest) => getReply(sendKeyedCommand(client, name, parameters.key, ...rest));
  await sendCommand("ATLEAST", 1, "AFTER", "new");
  const getMaster = () => client.slots[parameters.slot][0];
  const firstMaster = getMaster();
  console.log(firstMaster);
  await new Promise((resolve) => process.stdin.once("data", resolve));
  const replies = [sendCommand("TALLY", "match-1")];
  while (!parameters.is_control && getMaster() === firstMaster) {
    await sleep(200);
    await new Promise((resolve) => client.refreshSlotsCache(resolve));
  }
  replies.push(sendCommand("SEAL"), sendCommand("TALLY", "match-2"));
  await sleep(1000);
  console.log("sent");
  return [...(await Promise.all(replies)), (await sendCommand("FINAL", "WAIT", 10000, "AFTER", "new"))[0]];
}
sealKey().then(printResult);
"""


def check_replies(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    key, master = shards.build_key("wins:#", 0), shards.first_names[0]
    [documented_function] = re.findall(r"```js\n(.*?)```", Path("docs/shards.md").read_text(), re.DOTALL)
    parameters = {"address": cluster.get_address(master), "key": key, "slot": compute_slot(key)}
    process = start_ioredis_program(cluster, documented_function + PROGRAM, is_control=IS_CONTROL, **parameters)
    require_equal(process.stdout.readline().strip(), cluster.get_address(master), "the first master")
    if not IS_CONTROL:
        cluster.run_action("pause", master)
    print("start", file=process.stdin, flush=True)
    require_equal(process.stdout.readline(), "sent\n", "output of the client")
    if not IS_CONTROL:
        cluster.run_action("resume", master)
    replies = json.loads(process.stdout.readline())
    return Verdict(replies == EXPECTED_REPLIES, f"the replies are {replies}, expected {EXPECTED_REPLIES}")


run_checks(check_replies)
