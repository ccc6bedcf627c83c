"""With the plain `call` of ioredis `Cluster`, a `SEAL` does not pass the earlier updates of its key.

Steps: start two shards. For each of 100 keys in turn, one ioredis client sends three `TALLY` and then a `SEAL` before it awaits
their replies, which is how that library pipelines. There is no fault. CONTROL=1 awaits each reply before the next command.
Promises: H14 (ioredis `Cluster` works), H7 (pipelines keep their order within a shard) and Q21.
Expected: every `TALLY` gets `OK`, and each final value is 3.
It needs `node`, and `npm install` in clients/interop/node.

Tags: wrong
"""

from functools import partial

from harness import run_checks
from ioredis_order import check_final_values

run_checks(partial(check_final_values, "const sendKeyedCommand = (client, ...command) => client.call(...command);"))
