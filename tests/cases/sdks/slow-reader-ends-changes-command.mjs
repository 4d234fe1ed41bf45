// `unavailable` means that no archive answered within the timeout (CLI-1, history.md). `leasehold changes --timeout 3s`
// prints into a pipe whose reader waits for 5 s, as a pager does, and the archive is healthy.
// With --control the command is `list`, which prints the same records into the same pipe.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { BINARY, Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [WRITE_COUNT, KEYS_PER_WRITE] = [6, 1000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, archiveCount: 1 });
  const client = await cluster.connect();
  for (let write = 0; write < WRITE_COUNT; write++) {
    const transaction = new Transaction();
    for (let index = 0; index < KEYS_PER_WRITE; index++)
      transaction.put(`item/${write}/${index}`, "v".repeat(300));
    await client.write(transaction);
  }
  const command = isControl ? ["list", "--limit", "10000"] : ["changes"];
  const options = ["--json", "--timeout", "3s", "--profile", cluster.profilePath];
  const child = spawn(BINARY, [...command, ...options]);
  const exit = once(child, "exit");
  await sleep(5000);
  const { changes, records, error } = JSON.parse(Buffer.concat(await child.stdout.toArray()));
  const [[exitCode], itemCount] = [await exit, (changes ?? records).length];
  return {
    hasPassed: exitCode === 0 && itemCount === WRITE_COUNT * KEYS_PER_WRITE,
    message: `exit code ${exitCode} after ${itemCount} items: ${error?.message ?? "no error"}`,
  };
});
