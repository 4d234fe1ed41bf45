/** Runs the `manage` script of a Kubernetes deployment against the voters of a `Cluster`. */
import fs from "node:fs";
import { BINARY, runProgram } from "./case.mjs";
import { runInit } from "./init.mjs";

/**
 * Returns `runManage(verb, environment)`, which resolves to `{ exitCode, output }`. Scripts replace `kubectl` and `helm`.
 * `exec` fails in the pod FAILED_POD, and loses its connection after the command in DISCONNECTED_POD.
 * `helm` appends its arguments to `helm.log` in the cluster's directory.
 */
export function createManage(cluster) {
  const { directory, genesisPath, voters } = cluster;
  process.chdir(fs.mkdtempSync(`${directory}/operator-`));
  fs.writeFileSync(
    "hosts.toml",
    "version = 1\n[kubernetes]\nrelease = 'game'\narchive_count = 0\n",
  );
  const { status, output } = runInit();
  if (status !== 0) throw new Error(output);
  const pattern = /^chain_id = .*/m;
  const [chainLine] = pattern.exec(fs.readFileSync("deployment/genesis.toml", "utf8"));
  fs.writeFileSync(genesisPath, fs.readFileSync(genesisPath, "utf8").replace(pattern, chainLine));
  for (const [index, node] of voters.entries())
    fs.writeFileSync(`${directory}/game-ledger-${index + 1}.path`, node.config);
  const scripts = {
    helm: `echo "$@" >>${directory}/helm.log`,
    kubectl: `shift 2
      case "$1 $2" in
      "get configmap") cat ${genesisPath} ;;
      "get pods") printf 'pod/game-ledger-%s\\n' 1 2 3 4 5 ;;
      exec*)
        pod=$2 && shift 4
        case $pod in $FAILED_POD) echo "container not found" >&2 && exit 1 ;; esac
        ${BINARY} "$@" --config "$(cat ${directory}/$pod.path)" || exit
        case $pod in $DISCONNECTED_POD) echo "connection reset" >&2 && exit 1 ;; esac ;;
      esac`,
  };
  fs.mkdirSync("bin");
  for (const [name, text] of Object.entries(scripts))
    fs.writeFileSync(`bin/${name}`, `#!/bin/sh\n${text}\n`, { mode: 0o755 });
  const PATH = `${process.cwd()}/bin:${process.env.PATH}`;
  return async (verb, environment = {}) => {
    const env = { ...process.env, PATH, ...environment };
    const result = await runProgram("deployment/manage", [verb], { env }).catch((error) => error);
    return { exitCode: result.code ?? 0, output: `${result.stdout}${result.stderr}`.trim() };
  };
}
