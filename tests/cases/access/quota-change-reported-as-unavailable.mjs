// Only `outcome_unknown` leaves open whether a command took effect. `leasehold quota NAME LIMIT` fails with
// `unavailable` if the ledger goes down between its receipt and the read that follows. A pause of the command widens that window.
// --control runs `extend`, which also reads after its receipt.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { GAME, createDeployment, readJson, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand(`leasehold delegate match/1 ${GAME}`);
  for (let attempt = 1; attempt <= 5; attempt++) {
    const limitBytes = attempt * 1_000_000;
    // This returns at the start of a block, so the next request waits about 400 ms for its receipt.
    await runCommand(`leasehold put wallet/ann 1 ${GAME}`);
    const child = spawn(
      "leasehold",
      `${isControl ? `extend 1 ${GAME}` : `quota game ${limitBytes}`} --json --timeout 5s`.split(
        " ",
      ),
    );
    const exit = once(child, "close");
    let output = "";
    child.stdout.on("data", (chunk) => (output += chunk));
    await sleep(200);
    child.kill("SIGSTOP");
    await runCommand("sleep 0.8 && deployment/manage kill ledger-{1..5}");
    child.kill("SIGCONT");
    await exit;
    await runCommand(
      "deployment/manage install ledger-{1..5} && deployment/manage wait ledger-{1..5}",
    );
    const code = JSON.parse(output).error?.code;
    const hasEffect =
      isControl || (await readJson("leasehold quota")).principals.game.limit_bytes === limitBytes;
    if (hasEffect && (code || attempt === 5))
      return {
        hasPassed: !code || code === "outcome_unknown",
        message: `the error code is ${code}`,
      };
  }
  throw new Error("no attempt paused the command between its request and its receipt");
});
