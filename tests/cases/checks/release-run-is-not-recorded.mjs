// A release needs a complete run of .ci/release. Its summary belongs in journal/long-runs.md, with a line
// "passed  DURATION s  NAME" for each part. --control searches the summary that scripts/run-parts prints for
// parts of these names that do nothing.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const script = fs.readFileSync(".ci/release", "utf8");
  const names = [...script.matchAll(/^run_part (\S+)/gm)].map(([, name]) => name);
  if (names.length === 0) throw new Error(".ci/release has no part");
  const commands = ["unset PART_DIRECTORY", "source scripts/run-parts"];
  commands.push(...names.map((name) => `run_part ${name} true`), "finish_parts");
  const summary = isControl
    ? execFileSync("bash", ["-c", commands.join("\n")], { encoding: "utf8" })
    : fs.readFileSync("journal/long-runs.md", "utf8");
  const missingNames = names.filter(
    (name) => !new RegExp(`^passed +\\d+ s +${name}$`, "m").test(summary),
  );
  return {
    hasPassed: missingNames.length === 0,
    message: `parts of .ci/release without a recorded pass: [${missingNames}]`,
  };
});
