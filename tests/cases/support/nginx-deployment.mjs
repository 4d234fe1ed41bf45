/** Follows docs/guides/proxy.md on simulated hosts: nginx runs the configuration that `leasehold init` writes. Needs openssl. */
import fs from "node:fs";
import { runShell, waitUntil } from "./case.mjs";
import { createDeployment, runCommand, startHost, tryCommand } from "./deployment.mjs";
import { formatNginxConfig } from "./nginx.mjs";

export const PROXY_URL = "https://game.example.net/game";
export const getProfilePath = (name) => `${process.cwd()}/deployment/profiles/${name}/proxy.toml`;
/** The first host has it. The script's own address is 10.213.0.1. */
const PROXY_ADDRESS = "10.213.0.2";
const HOSTS = ["archive-1", "archive-2", "relay-1", "relay-2"];

/** `editDeployment` runs between `leasehold init` and the installation. */
export async function createProxiedDeployment(editDeployment) {
  for (const host of ["game", ...HOSTS]) await startHost(host);
  runShell(`mkdir nginx; request="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    $request -subj /CN=issuer -keyout issuer.key -out issuer.pem 2>&1
    $request -subj /CN=game -CA issuer.pem -CAkey issuer.key -addext subjectAltName=DNS:game.example.net \\
      -addext basicConstraints=CA:false -keyout nginx/leasehold-public.key -out nginx/leasehold-public.pem 2>&1`);
  const entries = HOSTS.map((host) => {
    const [role, number] = host.split("-");
    return `[[${role}]]\nnumber = ${number}\nhost = "${host}.example.net"\n`;
  });
  await createDeployment({
    header: 'public_ca = "issuer.pem"',
    footer: `${entries.join("")}[proxy]\nurl = "${PROXY_URL}"\ntrusted_proxies = ["${PROXY_ADDRESS}/32"]`,
    editDeployment,
  });
  fs.writeFileSync("nginx/nginx.conf", formatNginxConfig("include leasehold.conf;"));
  const program = runShell(`command -v ${process.env.NGINX ?? "nginx"}`);
  const command = `${program} -p ${process.cwd()}/nginx -c nginx.conf -e error.log`;
  await runCommand(`cp deployment/proxy/* nginx/ && ssh root@game.example.net ${command} -t`);
  void tryCommand(`ssh root@game.example.net ${command}`, 900_000);
  const check = `curl -sf --cacert issuer.pem ${PROXY_URL}/readyz`;
  await waitUntil("nginx", 20_000, async () => (await tryCommand(check)).status === 0);
}

/** Leaves this script and its programs no path to any node. */
export function allowOnlyProxy() {
  runShell(`nft add table inet proxy; nft add chain inet proxy output '{ type filter hook output priority 0; }'
    nft add rule inet proxy output ip daddr ${PROXY_ADDRESS} tcp dport 443 accept
    nft add rule inet proxy output ip daddr 10.213.0.0/24 counter reject`);
}

/** Returns how many packets `allowOnlyProxy` has rejected. */
export const countBypassPackets = () =>
  Number(/packets (\d+)/.exec(runShell("nft list table inet proxy"))[1]);

const getHost = (node) => `root@$(cat deployment/nodes/${node}/host)`;

/** Sends `signal` to all processes of `node`, which run as its own user. */
export const signalNode = (node, signal) =>
  runCommand(`ssh ${getHost(node)} 'kill -${signal} $(ps -o pid= -u leasehold-${node})'`);
export const runSystemctl = (node, verb) =>
  runCommand(`ssh ${getHost(node)} systemctl ${verb} leasehold-${node}.service`);
/** The host's peers then see no connection close. */
export const disconnectHost = (node) => runCommand(`ssh ${getHost(node)} ip link set eth0 down`);
