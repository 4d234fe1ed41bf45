// The first of two name servers of the administrator's machine is silent, so each lookup succeeds after 5 s.
// The ledger is healthy, and `get` works. `backup`, `transfer-leadership`, `status` and `manage wait` must work too.
// --control keeps the first name server running.
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, printCommand, runCommand } from "../support/deployment.mjs";

/** Answers A queries from `addresses`, or nothing if `isSilent`. */
async function startNameServer(host, addresses, isSilent) {
  const socket = dgram.createSocket("udp4", (query, sender) => {
    if (isSilent) return;
    const questionEnd = query.indexOf(0, 12) + 5;
    const label = query.toString("latin1", 13, 13 + query[12]);
    const address = query.readUInt16BE(questionEnd - 4) === 1 && addresses.get(label);
    const header = [query[0], query[1], 0x81, 0x80, 0, 1, 0, address ? 1 : 0, 0, 0, 0, 0];
    const answer = address ? [0xc0, 12, 0, 1, 0, 1, 0, 0, 14, 16, 0, 4, ...address] : [];
    const response = Buffer.from([...header, ...query.subarray(12, questionEnd), ...answer]);
    socket.send(response, sender.port, sender.address);
  });
  await once(socket.bind(53, host), "listening");
}

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  const lines = fs.readFileSync("host-names", "utf8").matchAll(/^(\S+) +([^.\s]+)\./gm);
  const addresses = new Map([...lines].map(([, ip, label]) => [label, ip.split(".").map(Number)]));
  await startNameServer("127.0.0.61", addresses, !isControl);
  await startNameServer("127.0.0.62", addresses, false);
  fs.writeFileSync("resolv.conf", "nameserver 127.0.0.61\nnameserver 127.0.0.62\n");
  fs.writeFileSync("local-names", "127.0.0.1 localhost\n");
  await runCommand(
    "mount --bind resolv.conf /etc/resolv.conf; mount --bind local-names /etc/hosts",
  );
  await runCommand("leasehold get wallet/ann");
  const commands = [
    "leasehold backup monday.backup",
    "leasehold transfer-leadership",
    "leasehold status",
    "leasehold status --wait-until-safe ledger-1 --timeout 30s",
    "deployment/manage wait ledger-1",
  ];
  const failed = [];
  for (const command of commands)
    if ((await printCommand(command, 35_000)).status !== 0) failed.push(command);
  return {
    hasPassed: failed.length === 0,
    message: `\`get\` works, and these commands fail: ${JSON.stringify(failed)}`,
  };
});
