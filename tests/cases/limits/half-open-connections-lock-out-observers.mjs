// 500 spectators share one observer token, which allows 768. A middlebox forgets their
// connections, and new ones work. Every spectator must get updates again. `--control` resets the connections
// instead of dropping their packets.
import {
  getOption,
  isControl,
  log,
  pollUntil,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";
import { startMatch } from "../support/host-faults.mjs";

const [CLIENT_COUNT, HANDLES_PER_CLIENT] = [20, 25];

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  const { clientPort } = cluster.executors[0];
  const listPeerPorts = () =>
    runShell(`ss -Htn state established sport = :${clientPort}`)
      .split("\n")
      .map((line) => line.trim().split(":").at(-1));
  const match = await startMatch(await cluster.connect(), "match");
  const [token, ownerPorts] = [match.handle.issueObserverToken(), listPeerPorts()];
  const observers = [];
  for (let index = 0; index < CLIENT_COUNT; index++) {
    const client = await cluster.connect({ key: undefined });
    observers.push(
      ...(await Promise.all(
        Array.from({ length: HANDLES_PER_CLIENT }, () => client.join(token, { subscribe: true })),
      )),
    );
  }
  const closeReasons = [];
  observers.forEach((observer) =>
    observer.closed.then((reason) => closeReasons.push(`${reason.code}: ${reason.message}`)),
  );
  const ports = listPeerPorts().filter((port) => !ownerPorts.includes(port));
  const verdict = isControl ? "tcp flags != rst reject with tcp reset" : "drop";
  setRules([
    `tcp sport { ${ports} } tcp dport ${clientPort} ${verdict}`,
    `tcp dport { ${ports} } tcp sport ${clientPort} ${verdict}`,
  ]);
  await sleep(3000);
  const minimumValue = BigInt(match.appliedCount);
  const countCurrent = () =>
    observers.filter((observer) => observer.state.getInteger("match") >= minimumValue).length;
  await pollUntil(20000, () => countCurrent() === observers.length);
  const currentCount = countCurrent();
  // TCP keepalive would end the old connections after 120 s.
  await sleep(getOption("linger-seconds", 0) * 1000);
  log(
    `the executor still has ${listPeerPorts().filter((port) => ports.includes(port)).length} of ${ports.length} old connections; ${countCurrent()} spectators are current`,
  );
  return {
    hasPassed: currentCount === observers.length,
    message: `${currentCount} of ${observers.length} spectators got updates again, and ${closeReasons.length} closed ${closeReasons[0] ?? ""}`,
  };
});
