// Sends each line of standard input, a JSON array, through ioredis with default settings, and prints the reply as JSON.

import { createInterface } from "node:readline";
import Redis from "ioredis";

const client = new Redis(Number(process.argv[2]), "127.0.0.1");
for await (const line of createInterface({ input: process.stdin })) {
  const reply = await client.call(...JSON.parse(line)).then(
    (result) => ({ result }),
    (error) => ({ error: error.message }),
  );
  console.log(JSON.stringify(reply));
}
await client.quit();
