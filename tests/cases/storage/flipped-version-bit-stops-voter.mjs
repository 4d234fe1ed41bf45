// docs/operations.md, Corrupt files: a node sets unusable data aside at its start. One bit of the first byte of
// `first-state-hash` is inverted. --control inverts a bit of the hash instead.
import fs from "node:fs";
import { isControl, runCase, waitUntil } from "../support/program-cluster.mjs";

await runCase(1, async (cluster) => {
  const [voter] = cluster.voters;
  await cluster.stopNode(voter, "SIGKILL");
  const path = `${voter.data_dir}/first-state-hash`;
  const contents = fs.readFileSync(path);
  contents[isControl ? 5 : 0] ^= 1;
  fs.writeFileSync(path, contents);
  cluster.restartNode(voter);
  const isReady = await waitUntil(
    "/readyz",
    () =>
      fetch(`${voter.http}/readyz`).then(
        (it) => it.ok,
        () => false,
      ),
    20000,
  ).then(
    () => true,
    () => false,
  );
  return [
    isReady,
    isReady
      ? "the voter is ready"
      : `the voter does not start: ${cluster.searchLogs(/first-state-hash/, [voter])}`,
  ];
});
