// `Delegation.read` "includes every transaction that was acknowledged before". An executor and one client are
// cut from the ledger. The match reverts, is reassigned, and commits further transactions. The old executor,
// past its self-fence, still answers that client's read, with rolled-back state. `--control` cuts nothing.
import {
  Cluster,
  TIMEOUT,
  Transaction,
  connect,
  runMain,
  sleep,
  startProxy,
  withTimeout,
} from "../support/process-cluster.mjs";

await runMain(async (isControl) => {
  const cluster = await Cluster.create(2);
  const [first] = cluster.executors;
  const link = await cluster.addLedgerProxies(first);
  await cluster.startNodes();
  const addresses = await Promise.all(
    cluster.voters.map((voter) => startProxy(new URL(voter.http).host, link)),
  );
  const owner = await connect(cluster.profile);
  const reader = await connect(cluster.profile, {
    ledgerUrls: addresses.map((address) => `http://${address}`),
  });
  const game = await owner.delegate("match", {
    keys: ["sword"],
    executor: first.name,
    reassign: true,
  });
  await (
    await game.apply(new Transaction().put("sword", "ann"))
  ).committed;
  const view = await reader.attach("match", { slot: 1 });

  link.isCut = !isControl;
  const applied = await game.apply(new Transaction().put("sword", "bob"));
  console.log(
    "sword=bob:",
    await applied.committed.then(
      () => "committed",
      (error) => error.code,
    ),
  );
  game.acknowledgeRollback();
  await (
    await game.apply(new Transaction().put("sword", "carol"))
  ).committed;
  await sleep(3000);
  const state = await withTimeout(
    view.read().catch(() => TIMEOUT),
    5000,
  );
  if (state === TIMEOUT) return { hasPassed: !isControl, message: "the read returned no state" };
  return {
    hasPassed: state.getText("sword") === "carol",
    message: `3 s after sword=carol committed, read() returned sword=${state.getText("sword")} (handle: ${view.connectionState})`,
  };
});
