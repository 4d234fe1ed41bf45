// Runs the commands of "Corrupt files" in docs/guides/operations.md with the usual umask of 022, while a match has a private record.
// No other user of the administrator's machine may read the resulting backup (PRV-1).
// --control uses `leasehold backup` instead.
import fs from "node:fs";
import { CHECKOUT, Transaction, connect, isControl, runCase } from "../support/case.mjs";
import { createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";

await runCase(async () => {
  process.umask(0o022);
  fs.chmodSync(".", 0o755);
  await createDeployment({ executors: { a: "cores = 1" } });
  const client = await connect("deployment/profiles/game/profile.toml");
  const match = await client.delegate("match/1", {
    keys: ["match/1/secret/hand"],
    privatePrefixes: ["match/1/secret/"],
  });
  const applied = await match.apply(new Transaction().put("match/1/secret/hand", "four aces"));
  await applied.committed;
  const guide = fs.readFileSync(`${CHECKOUT}/docs/guides/operations.md`, "utf8");
  const [, commands] = /## Corrupt files.*?```sh\n(.*?)```/s.exec(guide);
  await runCommand(isControl ? "leasehold backup last.backup" : `set -e\n${commands}`);
  await runCommand("grep -q 'four aces' last.backup");
  const { status } = await tryCommand(
    "setpriv --reuid 65534 --regid 65534 --clear-groups grep -q 'four aces' last.backup",
  );
  const mode = (fs.statSync("last.backup").mode & 0o777).toString(8);
  return {
    hasPassed: status !== 0,
    message: `last.backup has mode ${mode}, and another user ${status === 0 ? "reads" : "cannot read"} the private record`,
  };
});
