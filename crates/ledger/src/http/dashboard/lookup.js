// The look-up that the URL's fragment names, so that it has a link and a history. It stays current.

import { fetchJson, fetchLocally } from "./cluster.js";
import {
  createBadge,
  createElement,
  createLink,
  createNote,
  createProperties,
  createTable,
  findElement,
  updateElement,
} from "./dom.js";
import {
  createDelegationLink,
  createKey,
  createKeyLink,
  createOwnerLink,
  createValue,
  formatCount,
  formatName,
  formatQuantity,
} from "./format.js";
import { describeHistory } from "./history.js";
import { formatRelativeTime } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
/** After this many refreshes, a look-up notices new principals and their names. */
const CONTEXT_REFRESHES = 4;
const PAGE_LENGTH = 100;
const MAX_CONCURRENT_REQUESTS = 4;

/** Returns what the descriptions need besides their subject. */
async function fetchContext() {
  const [{ block_time_ms: blockTimeMs, lease_ttl_blocks: leaseTtlBlocks }, { principals }] =
    await Promise.all([fetchJson("parameters"), fetchLocally("principals")]);
  return { blockTimeMs, leaseTtlBlocks, principals };
}

function describeState({ state, reason, resumable, reserved, recoverable, recovered }) {
  const details = [
    reason && formatName(reason),
    reserved ? "being reassigned" : resumable && "resumable",
    recoverable && "its executor may still recover it",
    recovered && "recovered without a loss",
  ];
  const level = { active: "good", returned: "good", reverted: "critical" }[state];
  return [
    createBadge(level, state),
    details
      .filter(Boolean)
      .map((detail) => `, ${detail}`)
      .join(""),
  ];
}

function describeStandby({ standby, standby_requested: isRequested, state }) {
  if (standby !== null) return standby;
  return isRequested && state === "active"
    ? createBadge("warning", "requested, but none is attached")
    : "none";
}

function describePrefixes(label, prefixes) {
  const createItem = (prefix) => [createLink({ prefix }, createKey(prefix)), " "];
  return prefixes?.length > 0 && [label, prefixes.map(createItem)];
}

/** A revoked delegation that its executor does not hand back reverts after one lease TTL. */
function getLatestEndHeight({ leaseTtlBlocks }, delegation) {
  return Math.min(delegation.end_height, (delegation.revoke_height ?? Infinity) + leaseTtlBlocks);
}

function describeDelegation(context, delegation) {
  const {
    height,
    successor,
    origin,
    number,
    outcome,
    keys,
    ended_height: endedHeight,
  } = delegation;
  const formatHeight = (target) =>
    `${formatRelativeTime(context, target, height)} (height ${formatCount(target)})`;
  const keyLinks = keys?.map((key) => createElement("li", {}, createKeyLink(key)));
  const keyList = createElement("ul", { class: "keys" }, keyLinks ?? []);
  return createProperties([
    ["Delegation", createDelegationLink(number)],
    ["Name", createKey(delegation.name)],
    ["Owner", createOwnerLink(context.principals, delegation.owner)],
    ["State", describeState(delegation)],
    ["Executor", delegation.executor],
    ["Standby", describeStandby(delegation)],
    delegation.region !== null && ["Region", delegation.region],
    delegation.program !== null && [
      "Program",
      [
        createElement("code", {}, delegation.program),
        delegation.tick_period_ms ? `, with a tick every ${delegation.tick_period_ms} ms` : "",
      ],
    ],
    delegation.fuel !== null && ["Fuel per call", formatCount(delegation.fuel)],
    delegation.program_error !== null && ["Program error", delegation.program_error],
    delegation.reassign && ["After a failure", "the ledger reassigns it"],
    ["Started", formatHeight(delegation.start_height)],
    endedHeight === null
      ? ["Ends", formatHeight(getLatestEndHeight(context, delegation))]
      : ["Ended", formatHeight(endedHeight)],
    delegation.revoke_height !== null && ["Revoked", formatHeight(delegation.revoke_height)],
    [
      "Checkpoint",
      `sequence ${formatCount(delegation.committed_sequence)}, ${formatHeight(delegation.committed_height)}`,
    ],
    origin !== number && ["First with this name", createDelegationLink(origin)],
    successor !== null && ["Successor", createDelegationLink(successor)],
    outcome !== null && [
      "Outcome",
      [formatName(outcome.kind), outcome.cause && formatName(outcome.cause), outcome.message]
        .filter(Boolean)
        .join(": "),
    ],
    describePrefixes("Owned prefixes", delegation.prefixes),
    describePrefixes("Private prefixes", delegation.private_prefixes),
    describePrefixes("Temporary prefixes", delegation.temporary),
    keys !== null && [
      "Keys",
      keys.length <= 10
        ? keyList
        : createElement(
            "details",
            {},
            createElement("summary", {}, formatQuantity(keys.length, "key")),
            keyList,
          ),
    ],
  ]);
}

function describeLock({ delegation, held_reason: reason, held_by: heldBy, resumableNumber }) {
  if (delegation !== null) return createDelegationLink(delegation);
  const holder = reason === "resumable" ? heldBy : resumableNumber;
  return holder !== undefined
    ? ["none, but ", createDelegationLink(holder), " may resume"]
    : "none";
}

/** For each `held_reason`, what the credit waits for. `match` and `deadline` are of `held_by`. */
const HOLD_DESCRIPTIONS = {
  locked: (match, deadline) => [
    "is added when ",
    match,
    ` ends, which is ${deadline} at the latest.`,
  ],
  resumable: (match, deadline) => [
    "waits for ",
    match,
    `, which can be resumed. Otherwise it is abandoned ${deadline}, and the credit is added then.`,
  ],
  joining: (match) => ["is added once ", match, " has taken or declined a pending join."],
  too_short: () => "cannot be added while the value has fewer than 8 bytes.",
  overflow: () => "cannot be added while the sum would exceed 64 bits.",
  queued: () => "is added within the next blocks, and before the record's next write.",
};

async function describeHold(context, record, height) {
  const { held_reason: reason, held_by: number, held_until_height: deadline } = record;
  if (reason === undefined) return false;
  const holder = number !== undefined && (await fetchLocally(`delegations/${number}`));
  const match = holder && [
    "the match ",
    createLink({ delegation: number }, createKey(holder.name)),
  ];
  const time = deadline !== undefined && formatRelativeTime(context, deadline, height);
  return [" The held credit ", HOLD_DESCRIPTIONS[reason](match, time)];
}

function createRecordTable(records, emptyText) {
  const createRow = (record) => [
    record.key,
    createKeyLink(record.key),
    describeLock(record),
    ...(record.private
      ? ["private", "private", "private"]
      : [
          createValue(record.value),
          record.held_credit ? BigInt(record.held_credit).toLocaleString("en-US") : "–",
          record.version ?? "–",
        ]),
  ];
  return createTable(
    ["Key", "Locked by", "Value", "Held credit", "Version"],
    records.map(createRow),
    emptyText,
  );
}

/** `nextAfter` is where the next page starts, or false after the last. */
function createPageLinks(query, nextAfter) {
  const { after, ...firstPage } = query;
  return createNote(
    after !== undefined && [createLink(firstPage, "First page"), " "],
    nextAfter !== false && createLink({ ...firstPage, after: nextAfter }, "Next page"),
  );
}

function describeLockEnd(context, delegation) {
  if (delegation.reserved) return " has reverted, and locks this record while it is reassigned.";
  if (delegation.ended_height !== null) return " locked this record, and has just ended.";
  const endHeight = getLatestEndHeight(context, delegation);
  const end = formatRelativeTime(context, endHeight, delegation.height);
  return delegation.revoke_height === null
    ? ` locks this record until it ends. Unless its owner finishes, revokes or extends it, that is ${end}.`
    : ` was revoked, and locks this record until it ends, which is ${end} at the latest.`;
}

/** Returns null for `not_found`. */
function fetchOptional(path, query) {
  return fetchLocally(path, query).catch((error) => {
    if (error.code !== "not_found") throw error;
    return null;
  });
}

/** With `omitsAbsent`, returns nothing for a key that has no value, credit or delegation. */
async function describeRecord(context, key, omitsAbsent) {
  const { height, records } = await fetchLocally("records", { key });
  const [{ delegation: number, value, held_credit: heldCredit }] = records;
  const creditNote = await describeHold(context, records[0], height);
  if (number === null) {
    const holder = await fetchOptional("holding-delegation", { key, min_height: height });
    if (omitsAbsent && value === null && !heldCredit && !holder) return [];
    const warning = holder?.resumable && [
      " The match ",
      createLink({ delegation: holder.number }, createKey(holder.name)),
      " may resume with it, and a write abandons that match.",
    ];
    const record = warning ? { ...records[0], resumableNumber: holder.number } : records[0];
    return [
      createRecordTable([record]),
      createElement("p", {}, "No delegation locks this record.", warning || false, creditNote),
    ];
  }
  const delegation = await fetchLocally(`delegations/${number}`);
  const explanation = [
    "The match ",
    createKey(delegation.name),
    " of ",
    createOwnerLink(context.principals, delegation.owner),
    describeLockEnd(context, delegation),
  ];
  return [
    createRecordTable(records),
    createElement("p", {}, explanation, creditNote),
    describeDelegation(context, delegation),
  ];
}

async function lookUpRecord(context, { record: key, after }, omitsAbsent = false) {
  const parts = await describeRecord(context, key, omitsAbsent);
  return parts.length > 0 ? [...parts, await describeHistory(context, key, after)] : [];
}

async function lookUpPrefix(_, query) {
  const { records, has_more: hasMore } = await fetchLocally("records/list", {
    ...query,
    limit: PAGE_LENGTH,
  });
  return [
    createRecordTable(records, "No public record has this prefix."),
    createNote("A listing omits private records. Open a record to see a match that may resume."),
    createPageLinks(query, hasMore && records.at(-1).key),
  ];
}

async function lookUpNumber(context, { delegation: number }) {
  if (!/^\d+$/.test(number)) throw new Error("a delegation number has only digits");
  return describeDelegation(context, await fetchLocally(`delegations/${number}`));
}

/** Each principal has its own names, so a context's first search asks about all of them. */
async function listNamedDelegations(context, name) {
  const owners = context.nameOwners ?? context.principals.map(({ id }) => id);
  const fetchDelegation = async (owner) =>
    (await fetchOptional("named-delegation", { owner, name })) ?? [];
  const found = [];
  for (let start = 0; start < owners.length; start += MAX_CONCURRENT_REQUESTS) {
    const batch = owners.slice(start, start + MAX_CONCURRENT_REQUESTS);
    found.push(...(await Promise.all(batch.map(fetchDelegation))).flat());
  }
  context.nameOwners = found.map(({ owner }) => owner);
  return found;
}

async function lookUpName(context, { name }) {
  const found = await listNamedDelegations(context, name);
  if (found.length === 0)
    return createNote(
      "No match has the name ",
      createKey(name),
      ". A name is retained for 24 hours after its end.",
    );
  return found.map((delegation) => describeDelegation(context, delegation));
}

async function lookUpOwner(context, query) {
  const owner = context.principals.find(({ name }) => name === query.owner)?.id;
  if (owner === undefined)
    throw new Error(`no principal has the name ${JSON.stringify(query.owner)}`);
  const {
    height,
    delegations,
    has_more: hasMore,
  } = await fetchLocally("delegations", { ...query, owner, limit: PAGE_LENGTH });
  const createRow = (delegation) => [
    delegation.number,
    createDelegationLink(delegation.number),
    createKey(delegation.name),
    describeState(delegation),
    delegation.executor,
    describeStandby(delegation),
    formatRelativeTime(context, delegation.committed_height, height),
  ];
  const headings = ["Delegation", "Name", "State", "Executor", "Standby", "Checkpoint"];
  return [
    createTable(
      headings,
      delegations.map(createRow),
      "This owner has no active or resumable delegation.",
    ),
    createPageLinks(query, hasMore && delegations.at(-1).number),
  ];
}

/** Shows the record, the matches and the delegation that `text` names. */
async function lookUpAnything(context, { search: text }) {
  const found = await listNamedDelegations(context, text);
  const numbered = /^\d{1,15}$/.test(text) && (await fetchOptional(`delegations/${text}`));
  if (numbered && found.every(({ number }) => number !== numbered.number)) found.push(numbered);
  const results = [
    ...(await lookUpRecord(context, { record: text }, true)),
    ...found.map((delegation) => describeDelegation(context, delegation)),
  ];
  return results.length > 0
    ? results
    : createNote("No record, match name or delegation number is ", createKey(text), ".");
}

const LOOKUPS = new Map([
  ["search", lookUpAnything],
  ["record", lookUpRecord],
  ["prefix", lookUpPrefix],
  ["name", lookUpName],
  ["delegation", lookUpNumber],
  ["owner", lookUpOwner],
]);

/** Identifies the latest look-up. An earlier one stops when it notices. */
let lookupCount = 0;

async function runLookup() {
  const lookupNumber = ++lookupCount;
  const parameters = new URLSearchParams(location.hash.slice(1));
  const [kind, text] = [...parameters][0] ?? [];
  if (!LOOKUPS.has(kind)) return updateElement("lookup-result");
  const query = {
    [kind]: text,
    ...(parameters.has("after") && { after: parameters.get("after") }),
  };
  findElement("lookup-kind").value = kind;
  findElement("lookup-text").value = text;
  updateElement("lookup-result", createNote("Looking up…"));
  findElement("lookup").scrollIntoView({ block: "nearest" });
  for (let context, count = 0; lookupNumber === lookupCount; count++) {
    if (count % CONTEXT_REFRESHES === 0) context = undefined;
    let result;
    try {
      if (!document.hidden)
        result = await LOOKUPS.get(kind)((context ??= await fetchContext()), query);
    } catch (error) {
      result = createElement("p", { class: "error" }, error.message);
    }
    if (result && lookupNumber === lookupCount) updateElement("lookup-result", result);
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

export function startLookups() {
  findElement("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    const query = { [findElement("lookup-kind").value]: findElement("lookup-text").value };
    history.pushState(null, "", createLink(query).href);
    runLookup();
  });
  addEventListener("hashchange", runLookup);
  runLookup();
}
