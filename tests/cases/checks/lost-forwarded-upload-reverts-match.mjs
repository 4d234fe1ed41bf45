// P5, in the simulator: a healthy executor returns a revoked delegation, also if it uploads through a follower
// whose messages to the leader are lost. With --control it is not cut from the leader. A change of the product
// can change the seed's run: if this passes without a fix, find another seed.
import { spawnSync } from "node:child_process";
import { runMain } from "../support/process-cluster.mjs";

await runMain(async (isControl) => {
  const faults = `executor_pause,executor_slow_link${isControl ? "" : ",cut_from_leader"}`;
  const options = ["--first-seed=710058", "--count=1", `--faults=${faults}`];
  const run = spawnSync("target/release/leasehold-sim", options, { encoding: "utf8" });
  const output = `${run.stdout}${run.stderr}`;
  const failure = /P5: healthy .* does not return revoked delegation \d+/.exec(output)?.[0];
  if (run.status !== 0 && !failure) throw new Error(`the exit status is ${run.status}: ${output}`);
  return { hasPassed: !failure, message: failure ?? "the run keeps every promise" };
});
