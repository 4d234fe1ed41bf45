// journal/guard-pages.md: the flag against a miscompilation must reach rustc in a build with its own RUSTFLAGS.
// With --control RUSTFLAGS is unset.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { isControl, runCase } from "../support/case.mjs";

const FLAG = "-enable-interleaved-mem-accesses=false";

await runCase({ ignoresRejections: true }, async () => {
  const directory = fs.mkdtempSync(join(tmpdir(), "leasehold-case-"));
  process.on("exit", () => fs.rmSync(directory, { recursive: true, force: true }));
  const env = {
    ...process.env,
    CARGO_TARGET_DIR: directory,
    RUSTFLAGS: isControl ? undefined : "-Cdebuginfo=0",
  };
  const options = [
    "--release",
    "--frozen",
    "--verbose",
    "--jobs=1",
    "--package=leasehold-protocol",
  ];
  const { status, stderr } = spawnSync("cargo", ["check", ...options], { env, encoding: "utf8" });
  const command = /--crate-name leasehold_protocol .*/.exec(stderr)?.[0];
  if (status !== 0 || !command) throw new Error(`cargo exited with ${status}: ${stderr}`);
  const hasPassed = command.includes(FLAG);
  return {
    hasPassed,
    message: `leasehold-protocol is compiled ${hasPassed ? "with" : "without"} ${FLAG}`,
  };
});
