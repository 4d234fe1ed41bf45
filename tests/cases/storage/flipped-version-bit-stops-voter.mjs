// docs/guides/operations.md, Corrupt files: a node sets unusable data aside at its start. One bit of the first byte of
// `first-state-hash` is inverted. --control inverts a bit of the hash instead.
import fs from "node:fs";
import { isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const [voter] = cluster.voters;
  await cluster.stopNode(voter, "SIGKILL");
  const path = `${voter.data_dir}/first-state-hash`;
  const contents = fs.readFileSync(path);
  contents[isControl ? 5 : 0] ^= 1;
  fs.writeFileSync(path, contents);
  cluster.startNode(voter);
  const isReady = await waitUntil("/readyz", 20000, () =>
    fetch(`${voter.http}/readyz`).then(
      (it) => it.ok,
      () => false,
    ),
  ).then(
    () => true,
    () => false,
  );
  return {
    hasPassed: isReady,
    message: isReady
      ? "the voter is ready"
      : `the voter does not start: ${cluster.searchLogs(/first-state-hash/, [voter])}`,
  };
});
