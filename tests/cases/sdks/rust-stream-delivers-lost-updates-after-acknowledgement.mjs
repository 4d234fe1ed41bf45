// SDK-4: the acknowledgement "keeps values that were computed from lost state off the successor" (rust-sdk.md).
// 1. A subscribed Rust writer has 100 unread updates, which add uncommitted gold. The executor is killed and restarted.
// 2. The writer acknowledges the rollback, and replaces its copy with the kept state, as the method's documentation says.
// 3. It applies its stream's next events to the copy, and adds 1 to that gold. The ledger must have the kept gold plus 1.
// With --control the writer reads its stream up to `RolledBack` before it acknowledges. It needs cargo and its cache.
import fs from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import {
  CHECKOUT,
  Transaction,
  isControl,
  runCase,
  runProgram,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

/** Returns the path of the program. */
async function compileWriter(directory) {
  const [manifestPath, source] = [
    join(directory, "Cargo.toml"),
    import.meta.url.replace(/mjs$/, "rs"),
  ];
  fs.writeFileSync(
    manifestPath,
    `package = { name = "writer", edition = "2024" }
    bin = [{ name = "writer", path = "${fileURLToPath(source)}" }]
    profile.dev.debug = false
    [dependencies]
    leasehold-client.path = "${join(CHECKOUT, "crates/client")}"
    tokio = { version = "1", features = ["macros", "rt", "time"] }`,
  );
  fs.copyFileSync(join(CHECKOUT, "Cargo.lock"), join(directory, "Cargo.lock"));
  await runProgram("cargo", ["build", "--offline", "--quiet", "--manifest-path", manifestPath]);
  return join(process.env.CARGO_TARGET_DIR ?? join(directory, "target"), "debug/writer");
}

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {} });
  const program = await compileWriter(cluster.directory);
  const [client, [executor]] = [await cluster.connect(), cluster.executors];
  const options = { keys: ["gold"], autoResume: true, checkpointIntervalMs: 600_000 };
  const game = await client.delegate("match", options);
  const exit = runProgram(program, [cluster.profilePath, isControl ? "control" : "trigger"]);
  await waitUntil("the writer is ready", 30_000, async () =>
    (await client.read(["ready"])).getValue("ready"),
  );
  for (let index = 0; index < 100; index++) await game.apply(new Transaction().add("gold", 1));
  await cluster.stopNode(executor);
  cluster.startNode(executor);
  const keptGold = BigInt((await exit).stdout);
  game.acknowledgeRollback();
  await game.finish();
  const gold = (await client.read(["gold"])).getInteger("gold");
  return {
    hasPassed: gold === keptGold + 1n,
    message: `the ledger has ${gold} gold, after a rollback to ${keptGold} and one move`,
  };
});
