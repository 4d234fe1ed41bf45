// docs/reference/private-records.md: records "stay private through moves, failovers and reverts". Another principal may write only
// wallet/. It polls a write to a match's wallet while the executor dies. --control leaves out that write.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { BINARY, Transaction, connect, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const [keyPath, profilePath] = ["market.key", "market.toml"].map(
    (name) => `${cluster.directory}/${name}`,
  );
  const key = execFileSync(BINARY, ["key", "generate", keyPath], { encoding: "utf8" }).trim();
  await cluster.runCommand("admin", "principal", "grant", "market", "write:wallet/", "--key", key);
  fs.copyFileSync(cluster.profilePath, profilePath);
  editToml(
    profilePath,
    (profile) => (profile[Object.keys(profile).find((name) => name.includes("key"))] = keyPath),
  );
  const [owner, market] = [await cluster.connect(), await connect(profilePath)];
  const [executor] = cluster.executors;
  const game = await owner.delegate("poker", {
    keys: ["wallet/ann", "hand/bob"],
    privatePrefixes: ["hand/"],
    autoResume: true,
    executor: executor.name,
  });
  await (
    await game.apply(new Transaction().put("hand/bob", "two aces"))
  ).committed;
  if (!(await market.read(["hand/bob"])).isPrivate("hand/bob"))
    throw new Error("hand/bob is not private");
  await cluster.stopNode(executor, "SIGKILL");
  for (let count = 0; count < 150; count++, await sleep(100))
    if (!isControl) market.write(new Transaction().add("wallet/ann", 1)).catch(() => {});
  const records = await market.read(["hand/bob"]);
  const isPrivate = records.isPrivate("hand/bob");
  return {
    hasPassed: isPrivate,
    message: `for the other principal hand/bob is ${isPrivate ? "private" : `"${records.getText("hand/bob")}"`}`,
  };
});
