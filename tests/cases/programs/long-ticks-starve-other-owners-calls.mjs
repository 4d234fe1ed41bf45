// PRG-16: one owner's match has ticks that take over 50 ms within the default max_call_fuel, and are
// always due. Another owner's match on that executor gets 5 trivial calls per second, which are far
// below its equal part of the core. With --control the same instructions load one address, so the ticks
// are shorter, and still use all of their owner's share.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { assembleModule } from "../support/modules.mjs";

const FUEL = Number(process.env.FUEL ?? 10_000_000);
const CALL_COUNT = 100;
const encodeSigned = (value) =>
  value < 64 ? [value] : [(value & 127) | 128, ...encodeSigned(value >> 7)];
const pushConstant = (value) => [0x41, ...encodeSigned(value)];
const [ADD, SUBTRACT, MULTIPLY, AND, LESS] = [0x6a, 0x6b, 0x6c, 0x71, 0x49];
const [LOAD, STORE, LOOP, REPEAT_IF] = [
  [0x28, 2, 0],
  [0x36, 2, 0],
  [0x03, 0x40],
  [0x0d, 0, 0x0b],
];
const TO_ADDRESS = [pushConstant(isControl ? 0 : 112), MULTIPLY, pushConstant(62), ADD];
// Links 65,536 nodes into one cycle, and follows the links until the fuel is nearly used.
const SLOW_BODY = [
  [1, 2, 0x7f],
  [LOOP, 0x20, 1, TO_ADDRESS, 0x20, 1, pushConstant(25173), MULTIPLY, pushConstant(13849), ADD],
  [pushConstant(65535), AND, TO_ADDRESS, STORE],
  [0x20, 1, pushConstant(1), ADD, 0x22, 1, pushConstant(65536), LESS, REPEAT_IF],
  [pushConstant(Math.floor((FUEL - 2_700_000) / 210)), 0x21, 1, pushConstant(62), 0x21, 2],
  [LOOP, 0x20, 2, Array(200).fill(LOAD), 0x21, 2],
  [0x20, 1, pushConstant(1), SUBTRACT, 0x22, 1, REPEAT_IF],
  [pushConstant(0), 0x20, 2, STORE, 0x0b],
].flat(Infinity);

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const [busyOwner, quietOwner] = [
    await cluster.createPrincipal("busy", "write:busy/"),
    await cluster.createPrincipal("quiet", "write:quiet/"),
  ];
  const quiet = await quietOwner.delegate("quiet", {
    keys: ["quiet/score"],
    program: await quietOwner.deployProgram(assembleModule([[0, 0x0b]])),
  });
  await quiet.apply(Transaction.call(new Uint8Array(1)));
  const busy = await busyOwner.delegate("busy", {
    keys: ["busy/board"],
    program: await busyOwner.deployProgram(assembleModule([SLOW_BODY])),
    fuel: FUEL,
    tickMs: 10,
  });
  await sleep(3000);
  const getSequence = async () => (await busyOwner.getDelegation(busy.number)).committedSequence;
  const startSequence = await getSequence();
  const [waits, errorCodes] = [[], new Set()];
  for (let index = 0; index < CALL_COUNT; index++, await sleep(200)) {
    const sendTime = performance.now();
    quiet.apply(Transaction.call(new Uint8Array(1))).then(
      () => waits.push(performance.now() - sendTime),
      (error) => errorCodes.add(error.code),
    );
  }
  await sleep(1000);
  const tickRate = ((await getSequence()) - startSequence) / (CALL_COUNT * 0.2 + 1);
  const maxWaitMs = Math.round(Math.max(0, ...waits));
  const summary = `beside ${tickRate.toFixed(1)} ticks/s of the busy owner, ${waits.length} of ${CALL_COUNT} calls were applied in 21 s, after up to ${maxWaitMs} ms; errors: [${[...errorCodes]}]`;
  console.log(summary);
  if (!isControl && tickRate > 16) throw new Error("a tick takes under 50 ms on this CPU");
  return createVerdict(
    waits.length === CALL_COUNT && maxWaitMs < 2000 ? [] : [summary],
    "the other owner's calls are applied",
  );
});
