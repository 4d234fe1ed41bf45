/** Clients of a TLS cluster whose real packets are delayed, so that each handshake costs its round trips. */
import fs from "node:fs";
import net from "node:net";
import { fileURLToPath } from "node:url";
import WebSocket from "ws";
import { runShell, waitUntil } from "./case.mjs";

/**
 * Returns the options of `cluster.connect` for a client that is `delayMs` away from every node, in each direction.
 * No packet is lost or reordered. The link lasts for 170 s.
 */
export async function createDistantLink(cluster, delayMs) {
  const script = fileURLToPath(new URL("../connections/delay-packets.py", import.meta.url));
  cluster.spawnProcess(["python3", script, delayMs], `${cluster.directory}/delay.log`);
  await waitUntil("the device", 10_000, () =>
    fs.readFileSync("/proc/net/dev", "utf8").includes("distant"),
  );
  runShell("ip address add 10.9.0.1/24 dev distant; ip link set distant up");
  const listPorts = (node) => [node.clientPort, Number(new URL(node.http).port)];
  for (const port of cluster.nodes.flatMap(listPorts)) {
    const forwardConnection = (source) => {
      const target = net.connect({ port, host: "127.0.0.1", noDelay: true });
      source.on("error", () => target.destroy());
      target.on("error", () => source.destroy());
      source.pipe(target).pipe(source);
    };
    net.createServer({ noDelay: true }, forwardConnection).listen(port, "10.9.0.1");
  }
  const options = {
    ca: fs.readFileSync(`${cluster.directory}/tls/ca.pem`),
    checkServerIdentity() {},
    perMessageDeflate: false,
  };
  return { createSocket: (url) => new WebSocket(url.replace("127.0.0.1", "10.9.0.2"), options) };
}
