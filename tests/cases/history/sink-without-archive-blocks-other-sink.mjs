// SNK-2: a sink that loses its link to the archive during a load leaves the table to a sink that has one, within 75 s.
// With --control the first sink is killed instead.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { editToml } from "../support/cluster.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";
import { createLink, startProxy } from "../support/proxies.mjs";

await runCase({ timeoutMs: 180_000, ignoresRejections: true }, async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  for (let write = 0; write < 12; write++) {
    const transaction = new Transaction().put("marker", "written");
    for (let index = 0; index < 50; index++)
      transaction.put(`item/${write}/${index}`, randomBytes(8000));
    await client.write(transaction);
  }
  const link = Object.assign(createLink(), { downBytesPerS: 1_500_000 });
  const [address, profilePath] = [
    await startProxy(cluster.archives[0].address, link),
    cluster.getProfilePath("sink"),
  ];
  fs.copyFileSync(cluster.profilePath, profilePath);
  editToml(profilePath, (profile) => (profile.archives = [address]));
  const firstSink = startSink(cluster, postgres.url, { profilePath });
  await waitUntil("the load", 60_000, () => firstSink.readLog().includes("loading the records"));
  link.isCut = true;
  if (isControl) firstSink.kill("SIGKILL");

  const secondSink = startSink(cluster, postgres.url);
  const hasPassed = await postgres.pollForRow("marker", "written", 75_000);
  return {
    hasPassed,
    message: `the table is ${hasPassed ? "loaded" : "empty"}: ${secondSink.describeState()}`,
  };
});
