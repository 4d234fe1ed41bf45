// docs/reference/benchmarks.md, "What is checked". Records stay locked while they wait for a reassignment,
// and `leasehold bench` reports each read of them as `wrong_read`. `--control` leaves out `reassign`.
import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { BINARY, isControl, runCase } from "../support/case.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const directory = fs.mkdtempSync(join(tmpdir(), "leasehold-case-"));
  process.on("exit", () => fs.rmSync(directory, { recursive: true, force: true }));
  const scenario = join(directory, "scenario.toml");
  fs.writeFileSync(
    scenario,
    `name = "reassign-strict"
seed = 1
warmup_s = 10
duration_s = 14
drain_s = 15
cluster = { executor_count = 2, max_delegations_per_write = 1 }
match_group = [{ count = 4000, ticks_per_s = 1.0, update_offset = "fixed", reassign = ${!isControl} }]
readers = { reads_per_s = 2000, whole_match_fraction = 0.3 }
event = [{ at_s = 1.0, action = "kill", target = "executor_busiest", duration_s = 11.0 }]
expect = { max_violations = 0 }
`,
  );
  const options = ["--share-cores", "--quiet", "--report", join(directory, "report.json")];
  const { stdout, stderr } = spawnSync(BINARY, ["bench", scenario, ...options], {
    encoding: "utf8",
    timeout: 160000,
  });
  const output = stdout + stderr;
  const violationCount = /^violations +(\d+)/m.exec(output)?.[1];
  if (violationCount === undefined) throw new Error(`bench printed no violation count: ${output}`);
  console.log(/^violation:.*/m.exec(output)?.[0] ?? "");
  return {
    hasPassed: violationCount === "0",
    message: `bench reports ${violationCount} violations`,
  };
});
