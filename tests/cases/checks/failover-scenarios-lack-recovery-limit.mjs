// P4: the scenarios of failovers must limit the time until a reverted match's records are writable.
// --control checks the scenarios of recoveries instead.
import fs from "node:fs";
import { parse } from "smol-toml";
import { isControl, runCase } from "../support/case.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const paths = fs
    .readdirSync("scenarios", { recursive: true })
    .filter((path) =>
      (isControl ? /^faults\/recovery-/ : /^faults\/failover-|^distributed\/headroom\./).test(path),
    );
  if (paths.length === 0) throw new Error("no scenario matches");
  const unlimitedPaths = paths.filter(
    (path) =>
      parse(fs.readFileSync(`scenarios/${path}`, "utf8")).expect?.max_writable_s === undefined,
  );
  return {
    hasPassed: unlimitedPaths.length === 0,
    message: `scenarios without max_writable_s: ${unlimitedPaths.join(", ") || "none"}`,
  };
});
