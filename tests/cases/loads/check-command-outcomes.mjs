// Runs commands with short timeouts under faults. Each command changes a record of its own.
// A success must have changed it, and any code other than `outcome_unknown` must not have.
import { execFile } from "node:child_process";
import { isControl, log, runCase, sleep } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  readJson,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

const chooseItem = (items) => items[Math.floor(Math.random() * items.length)];
const history = [],
  counts = {};
let markerCount = 0;

function runClient(words, marker) {
  const options = [
    "--json",
    "--timeout",
    chooseItem(["300ms", "700ms", "2s", "5s", "12s"]),
    ...GAME.split(" "),
  ];
  return new Promise((resolve) =>
    execFile("leasehold", [...words.map(String), ...options], (_, stdout, stderr) => {
      let response;
      try {
        response = JSON.parse(stdout);
      } catch {
        response = { error: { code: "no_json", message: stdout + stderr } };
      }
      const code = response.error?.code ?? "ok";
      counts[`${words[0]}:${code}`] = (counts[`${words[0]}:${code}`] ?? 0) + 1;
      if (marker)
        history.push({
          command: [...words, ...options.slice(1, 3)].join(" "),
          marker,
          code,
          message: response.error?.message,
        });
      resolve(response);
    }),
  );
}

async function playMatch(endTime) {
  const prefix = `match/${markerCount++}/`;
  const run = (markerPrefix, createWords) => {
    const marker = `${markerPrefix}${markerCount++}`;
    return runClient(createWords(marker), marker);
  };
  const terms = chooseItem([[], ["--standby"], ["--reassign"], ["--standby", "--reassign"]]);
  let { number } = await run("wallet/", (marker) => [
    "delegate",
    "--prefix",
    prefix,
    "--duration",
    chooseItem(["3s", "30s"]),
    ...terms,
    "--transfer",
    "wallet/bank",
    marker,
    1,
  ]);
  const transfer = (marker) => [
    "--integer",
    "--put",
    `${prefix}source=1`,
    "--transfer",
    `${prefix}source`,
    marker,
    1,
  ];
  const actions = [
    () => run(prefix, (marker) => ["apply", number, ...transfer(marker), "--wait", "committed"]),
    () =>
      run(prefix, (marker) => [
        "apply",
        number,
        ...transfer(marker),
        "--wait",
        "committed",
        "--slot",
        chooseItem([5, 63]),
      ]),
    () =>
      run("wallet/", (marker) => [
        "add-keys",
        number,
        marker,
        "--transfer",
        "wallet/bank",
        marker,
        1,
      ]),
    () => run("wallet/", (marker) => ["put", "--transfer", "wallet/bank", marker, 1]),
  ];
  for (let round = 0; number && round < 4 && Date.now() < endTime; round++) {
    const pending = [0, 1, 2].map(() => sleep(Math.random() * 100).then(chooseItem(actions)));
    if (round === 3)
      pending.push(
        sleep(Math.random() * 100).then(() =>
          run(prefix, (marker) => ["undelegate", number, ...transfer(marker)]),
        ),
      );
    else if (Math.random() < 0.1) pending.push(runClient(["revoke", number]));
    if ((await Promise.all(pending)).some((response) => response.error || response.resumable))
      number = (await runClient(["resume", number])).number ?? number;
  }
}

async function injectFaults(endTime, nodes) {
  while (Date.now() < endTime && !isControl) {
    await sleep(2000 + Math.random() * 4000);
    const leader = (await readJson("leasehold status")).leader ?? "ledger-1";
    const selection = chooseItem(nodes);
    await Promise.all(
      [...new Set(selection.map((name) => (name === "leader" ? leader : name)))].map((name) => {
        const ssh = `ssh root@${name.replace("executor", "game")}.example.net`,
          wait = `sleep ${chooseItem([1, 3, 8])}`;
        return tryCommand(
          chooseItem([
            `deployment/manage install ${name}`,
            `deployment/manage kill ${name}; ${wait}; deployment/manage install ${name}`,
            `${ssh} 'p=$(cat /var/lib/*.pid); p="$p $(pgrep -P $p)"; kill -STOP $p; ${wait}; kill -CONT $p'`,
            `${ssh} 'ip link set eth0 down; ${wait}; ip link set eth0 up'`,
          ]),
        );
      }),
    );
  }
}

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1", b: "cores = 1", c: "cores = 1" } });
  await runCommand(`leasehold put --integer wallet/bank 100000000 ${GAME}`);
  const endTime = Date.now() + 1000 * Number(process.env.DURATION_S ?? 120);
  await Promise.all([
    injectFaults(endTime, [
      ["leader"],
      ["leader"],
      ["ledger-2"],
      ["leader", "ledger-3", "ledger-4"],
    ]),
    injectFaults(endTime, [["executor-a"], ["executor-b"], ["executor-c"]]),
    ...Array.from({ length: 24 }, async () => {
      while (Date.now() < endTime) await Promise.all([playMatch(endTime), sleep(300)]);
    }),
  ]);
  await runCommand(`deployment/manage wait ${ALL_NODES}`);
  await sleep(15_000);
  const values = new Map(
    (await readJson("leasehold list --integer --limit 10000000")).records.map((record) => [
      record.key,
      record.integer,
    ]),
  );
  const violations = history
    .map((entry) => ({ ...entry, value: values.get(entry.marker) ?? "0" }))
    .filter(
      ({ code, value }) =>
        !(
          ["outcome_unknown", "join_refunded"].includes(code)
            ? ["0", "1"]
            : [code === "ok" ? "1" : "0"]
        ).includes(value),
    );
  log(JSON.stringify(counts));
  violations.slice(0, 25).forEach((violation) => log(JSON.stringify(violation)));
  return {
    hasPassed: violations.length === 0,
    message: `${violations.length} of ${history.length} commands contradict the ledger`,
  };
});
