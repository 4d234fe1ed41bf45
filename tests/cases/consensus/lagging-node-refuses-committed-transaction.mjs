// docs/reference/http-api.md (Writes, Errors): the bytes of a committed transaction, submitted again
// through any node, must get the receipt or a retryable error, and not a definitive refusal.
// A follower is paused while the transaction commits, and gets the request when it continues.
// Case 1: the signer's key was granted during a pause of about 2 s. Case 2: the pause lasts 55 s.
// `--control` omits the pauses.
import { execFile, execFileSync } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { BINARY, isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

/** Uses a new connection, because a paused node closes its idle ones when it continues. */
async function submitBytes(node, raw) {
  const options = [
    "-s",
    "-m",
    "20",
    "-w",
    "\n%{http_code}",
    "-H",
    "content-type: application/json",
    "-d",
    JSON.stringify({ raw }),
  ];
  const { stdout } = await promisify(execFile)("curl", [
    "--noproxy",
    "*",
    ...options,
    `${node.http}/v1/transactions`,
  ]);
  const [body, status] = stdout.split("\n");
  return { status: Number(status), body: JSON.parse(body) };
}

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes(cluster.voters);
  const leader = await cluster.waitForLeader();
  const follower = cluster.voters.find((node) => node !== leader);
  const publicKey = execFileSync(BINARY, [
    "key",
    "generate",
    `${cluster.directory}/keys/market.key`,
  ])
    .toString()
    .trim();
  const profile = fs.readFileSync(`${cluster.directory}/client.toml`, "utf8");
  fs.writeFileSync(`${cluster.directory}/market.toml`, profile.replace("client.key", "market.key"));

  const resubmitAfterPause = async (profileName, runDuringPause) => {
    if (!isControl) follower.child.kill("SIGSTOP");
    await runDuringPause();
    const { output } = await cluster.tryCommand(profileName, "put", `item/${profileName}`, "sold");
    const [, height, index] = /version (\d+)\.(\d+)/.exec(output);
    const { raw } = (await requestJson(`${leader.http}/v1/blocks/${height}`)).body.transactions[
      index
    ];
    const response = submitBytes(follower, raw);
    await sleep(300);
    follower.child.kill("SIGCONT");
    log(`${output}; the same bytes through ${follower.name}:`, JSON.stringify(await response));
    await sleep(2000);
    return response;
  };
  const responses = [
    await resubmitAfterPause("market", () =>
      cluster.tryCommand(
        "admin",
        "principal",
        "grant",
        "market",
        "write:item/",
        "--key",
        publicKey,
      ),
    ),
    await resubmitAfterPause("client", () => sleep(isControl ? 0 : 55000)),
  ];
  const codes = responses
    .filter(({ status }) => status >= 400 && status < 429)
    .map(({ body }) => body.error.code);
  if (codes.length === 0)
    return { hasPassed: true, message: "no committed transaction was refused definitively" };
  return {
    hasPassed: false,
    message: `committed transactions were refused with ${codes.join(" and ")}`,
  };
});
