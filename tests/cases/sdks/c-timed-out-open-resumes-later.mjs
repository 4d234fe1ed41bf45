// A `delegate` that times out in `leasehold_call` sends nothing more (docs/payments.md, docs/c-sdk.md). The only
// executor is dead, so the call repeats a resume of its reverted delegation. The client is cut from the ledger
// until after the timeout, and the executor restarts. The delegation must stay resumable, since it has no
// handle. With --control the client is not cut.
import { spawn } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { createConnection, createServer } from "node:net";
import { createInterface } from "node:readline";
import {
  compileProgram,
  isControl,
  once,
  runCase,
  sleep,
  waitUntil,
} from "../support/client-cluster.mjs";

await runCase(["--executors", "1"], async ({ cluster, client }) => {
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
  await waitUntil("the revert", async () => (await getMatch())?.end, 14_000);
  await sleep(2000);
  isCut = !isControl;
  if (isCut) sockets.forEach((socket) => socket.destroy());
  const { value: code } = await lines.next();
  if (code !== "outcome_unknown") throw new Error(`the error is ${code}`);
  await sleep(1000);
  await cluster.restartNode("executor-1");
  await waitUntil("a lease", async () => (await client.listLeases()).length > 0);
  await sleep(1000);
  isCut = false;
  await sleep(8000);
  const { end, assignment } = await client.getDelegation("match/1");
  child.stdin.end();
  return [
    end !== null,
    `after the error ${code}, delegation ${assignment.number} is ${end === null ? "active without a handle" : "resumable"}`,
  ];
});
