// A payment needs the write permission for its target, and a withdrawal takes effect
// with its block.
// Trigger: a match declared a remainder for wallet/house before write:wallet/ was withdrawn. With
// --control, the remainder's target is under the prefix that the principal keeps.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const game = await cluster.createPrincipal("game", "write:match/", "write:wallet/");
  const remainders = [
    { prefix: "match/1/pool", target: isControl ? "match/house" : "wallet/house" },
  ];
  const match = await game.delegate("match", { temporary: ["match/1/"], remainders });
  await cluster.runCommand("admin", "principal", "withdraw", "game", "write:wallet/");
  await sleep(4000);

  const requests = {
    "a write to wallet/house": () => game.write(new Transaction().add("wallet/house", 1)),
    "a credit to wallet/house": () =>
      game.write(new Transaction().add("match/chips", 1).credit("match/chips", "wallet/house", 1)),
    "an extension by 7 days": () => match.extend(7 * 86_400_000 - 10_000),
    "a credit of 1,000,000 to the pool": () =>
      game.write(
        new Transaction().add("match/chips", 1e6).credit("match/chips", "match/1/pool", 1e6),
      ),
    "a finish that adds 5,000 to the pool": () =>
      match.finish(new Transaction().add("match/1/pool", 5000)),
  };
  let balance;
  for (const [description, sendRequest] of Object.entries(requests)) {
    const result = await Promise.race([
      sendRequest().then(
        () => "accepted",
        (error) => error.code,
      ),
      sleep(10_000, "no answer"),
    ]);
    balance = (await game.read(["wallet/house"])).getInteger("wallet/house");
    console.log(`${description}: ${result}; wallet/house has ${balance}`);
  }
  return createVerdict(
    balance === 0n ? [] : [`a principal without write:wallet/ paid ${balance} into wallet/house`],
    "no amount that was created after the withdrawal reached wallet/house",
  );
});
