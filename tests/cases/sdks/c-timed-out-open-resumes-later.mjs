// A `delegate` that times out in `leasehold_call` sends nothing more (docs/reference/payments.md, docs/reference/c-sdk.md). The only
// executor is dead, so the call repeats a resume of its reverted delegation. The client is cut from the ledger
// until after the timeout, and the executor restarts. The delegation must stay resumable, since it has no
// handle. With --control the client is not cut.
import { spawn } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { createConnection, createServer } from "node:net";
import { createInterface } from "node:readline";
import { once } from "node:events";
import { compileProgram } from "../support/c-program.mjs";
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const sockets = new Set();
  let isCut = false;
  let profile = await readFile(cluster.profilePath, "utf8");
  for (const [, port] of profile.matchAll(/"127\.0\.0\.1:(\d+)"/g)) {
    const proxy = createServer((socket) => {
      if (isCut) return socket.destroy();
      const server = createConnection(Number(port), "127.0.0.1");
      for (const end of [socket, server]) sockets.add(end.on("error", () => {}));
      socket.pipe(server).pipe(socket);
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    profile = profile.replace(new RegExp(`:${port}\\b`), `:${proxy.address().port}`);
  }
  const profilePath = cluster.profilePath.replace(/client\.toml$/, "proxied.toml");
  await writeFile(profilePath, profile);

  const program = await compileProgram(cluster, "c-timed-out-open-resumes-later.c");
  const child = spawn(program, [profilePath], { stdio: ["pipe", "pipe", "inherit"] });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  await lines.next();
  cluster.signalNode("executor-1", "SIGKILL");
  child.stdin.write("\n");
  const getMatch = () => client.getDelegation("match/1").catch(() => null);
  await waitUntil("the revert", 14_000, async () => (await getMatch())?.end);
  await sleep(2000);
  isCut = !isControl;
  if (isCut) sockets.forEach((socket) => socket.destroy());
  const { value: code } = await lines.next();
  if (code !== "outcome_unknown") throw new Error(`the error is ${code}`);
  await sleep(1000);
  cluster.startNode("executor-1");
  await waitUntil("a lease", 40_000, async () => (await client.listLeases()).length > 0);
  await sleep(1000);
  isCut = false;
  await sleep(8000);
  const { end, assignment } = await client.getDelegation("match/1");
  child.stdin.end();
  return {
    hasPassed: end !== null,
    message: `after the error ${code}, delegation ${assignment.number} is ${end === null ? "active without a handle" : "resumable"}`,
  };
});
