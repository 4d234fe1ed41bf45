/**
 * Matches whose program is replaced while calls arrive. Each version appends `[version, input]` to a log
 * for a call, and `[version, UPGRADE_INPUT]` for its upgrade. The upgrade of one version then traps.
 */
import { Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS, startName } from "./names.js";
import { createRandom, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

export const UPGRADE_INPUT = 255;
export const [FIRST_VERSION, FAILING_VERSION] = [1, 3];
const VERSIONS = [FIRST_VERSION, 2, FAILING_VERSION, 4];
const CALL_COUNT = 120;

/** The first 4 bytes of the log are the length of its entries. */
function assembleProgram(version) {
  const [get, set, tee, constant, load, store, add] = [0x20, 0x21, 0x22, 0x41, 0x28, 0x36, 0x6a];
  const [loadByte, storeByte, trap, end] = [0x2d, 0x3a, 0x00, 0x0b];
  // prettier-ignore
  const encodeBody = (input, ending) => [
    1, 2, 0x7f, // The locals 1 and 2: the addresses of the log and of the entry.
    get, 0, load, 0, 48, tee, 1, get, 1, load, 0, 0, add, set, 2,
    get, 2, constant, version, storeByte, 0, 4, get, 2, ...input, storeByte, 0, 5,
    get, 1, get, 1, load, 0, 0, constant, 2, add, store, 0, 0, ...ending, end,
  ];
  const bodies = [
    encodeBody([get, 0, load, 0, 40, loadByte, 0, 0], []),
    encodeBody([constant, 0x7f], version === FAILING_VERSION ? [trap] : []), // -1 stores 255.
  ];
  // Every length is below 128, and so takes one byte.
  const prependLength = (bytes) => [bytes.length, ...bytes];
  const encodeSection = (id, items) => [id, ...prependLength([items.length, ...items.flat()])];
  const encodeExport = (name, kind, index) => [...prependLength(Buffer.from(name)), kind, index];
  return Uint8Array.from([
    ...Buffer.from("\0asm\x01\0\0\0"),
    ...encodeSection(1, [[0x60, 1, 0x7f, 0]]),
    ...encodeSection(3, [[0], [0]]),
    ...encodeSection(5, [[0, 1]]),
    ...encodeSection(7, [
      encodeExport("memory", 2, 0),
      encodeExport("leasehold_call_v1", 0, 0),
      encodeExport("leasehold_upgrade_v1", 0, 1),
    ]),
    ...encodeSection(10, bodies.map(prependLength)),
  ]);
}

async function recordRequest(requests, fields, sendRequest) {
  const start = performance.now();
  const code = await sendRequest().then(
    () => "committed",
    (error) => error.code ?? String(error),
  );
  requests.push({ ...fields, start, at: performance.now(), code });
  return code;
}

async function playMatch(context, handle, hashes, { calls, replacements }) {
  const replacePrograms = async () => {
    for (const version of VERSIONS.slice(1)) {
      await sleep(2000);
      const replaceProgram = () => handle.replaceProgram(hashes[version]);
      const code = await recordRequest(replacements, { version }, replaceProgram);
      if (!["committed", "program_rejected"].includes(code)) return;
    }
  };
  const pending = [replacePrograms()];
  for (let input = 0; input < CALL_COUNT && !context.isStopping; input++) {
    handle.acknowledgeRollback();
    const sendCall = async () => (await handle.call(Uint8Array.of(input))).committed;
    pending.push(recordRequest(calls, { input }, sendCall));
    await sleep(100);
  }
  await Promise.race([Promise.all(pending), sleep(30000)]);
  return pending;
}

/** Ends once `context.isStopping` is set and every request has its outcome. */
export async function runReplacements(context, workerIndex) {
  const { client, recordEvent } = context;
  const random = createRandom(`${context.seed}/replacements/${workerIndex}`);
  const hashes = {};
  for (const version of VERSIONS) {
    const deployProgram = () => client.deployProgram(assembleProgram(version));
    hashes[version] = await waitUntil(`the deployment of ${version}`, 180000, deployProgram);
  }
  for (let round = 0; !context.isStopping; round++) {
    const name = `replacement/${workerIndex}/${round}`;
    const key = KEY_PREFIX + name;
    const handle = await startName(client, name, {
      ...{ keys: [key], program: hashes[FIRST_VERSION], autoResume: true },
      ...{ transaction: new Transaction().put(key, new Uint8Array(512)) },
      ...random.pick(RECOVERY_TERMS),
    });
    const requests = { calls: [], replacements: [] };
    const pending = handle && (await playMatch(context, handle, hashes, requests));
    await endName(context, name, key);
    if (!handle) continue;
    await Promise.all(pending);
    handle.close();
    const { values } = await waitUntil(`a read of ${name}`, 180000, () => client.read([key]));
    const log = Buffer.from(values[0]);
    const readEntry = (_, index) => [log[4 + 2 * index], log[5 + 2 * index]];
    const entries = Array.from({ length: log.readUInt32LE() / 2 }, readEntry);
    recordEvent("replacement_match", { name, entries, ...requests });
  }
}
