// Text from the ledger enters the page only through `append` and `textContent`, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const CHART_BLOCKS = 150;
const RATE_BLOCKS = 25;
const MAX_VALUE_BYTES = 256;
const PLOT = { left: 46, right: 636, top: 8, bottom: 168 };

const findElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(1)} s`;
const formatTime = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
const formatName = (name) => name.replaceAll("_", " ");
const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

async function fetchJson(path, parameters = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(shape, attributes, children);
}

const createNote = (text) => createElement("p", { class: "note" }, text);

/** A cell is a string, a node, or an array of them. */
function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, ...[cell].flat())));
  const body = rows.map((cells) => createRow("td", cells));
  return createElement("table", {}, createRow("th", headings), ...body);
}

/** Returns the axes of a chart over `blocks`, and the functions from data to coordinates. */
function createAxes(blocks, maximum, formatValue) {
  const step = (PLOT.right - PLOT.left) / CHART_BLOCKS;
  const toX = (height) => PLOT.right - (blocks.at(-1).height - height + 1) * step;
  const toY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const createLabel = (x, y, anchor, text) =>
    createShape("text", { x, y, "text-anchor": anchor }, text);
  const shapes = [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
    const y = toY(fraction * maximum);
    return [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createLabel(PLOT.left - 6, y + 4, "end", formatValue(fraction * maximum)),
    ];
  });
  for (const { height } of blocks) {
    if (height % 25 === 0 && toX(height) < PLOT.right - 20) {
      shapes.push(createLabel(toX(height), PLOT.bottom + 16, "middle", formatCount(height)));
    }
  }
  return { shapes, step, toX, toY };
}

function renderLegend(id, entries) {
  const createItem = ([series, label]) => createElement("li", { class: `series-${series}` }, label);
  findElement(id).replaceChildren(...entries.map(createItem));
}

function renderBudget(blocks, parameters) {
  // A light load would be invisible against the whole budget.
  const peak = Math.max(...blocks.map((block) => block.write_count), 1);
  const maximum = Math.min(parameters.writes_per_block, 4 * Math.ceil(peak / 3));
  const { shapes, step, toX, toY } = createAxes(blocks, maximum, formatCount);
  for (const block of blocks) {
    let total = 0;
    block.classes.forEach(({ write_count: writeCount }, index) => {
      if (writeCount === 0) return;
      total += writeCount;
      const size = { width: step * 0.8, height: PLOT.bottom - toY(writeCount) };
      const position = { x: toX(block.height), y: toY(total) };
      shapes.push(createShape("rect", { class: `series-${index}`, ...position, ...size }));
    });
  }
  findElement("budget-chart").replaceChildren(...shapes);
  const entries = blocks.at(-1).classes.map(({ name }, index) => [index, formatName(name)]);
  renderLegend("budget-legend", entries);
}

function renderLag(blocks) {
  const measured = blocks.filter((block) => block.checkpoint_gap !== null);
  const peakMs = Math.max(...measured.map((block) => block.checkpoint_gap.p99_ms), 1);
  const { shapes, toX, toY } = createAxes(blocks, 2000 * Math.ceil(peakMs / 1900), formatSeconds);
  const entries = [
    ["p99", 6],
    ["p50", 5],
  ].map(([percentile, series]) => {
    const getValue = (block) => block.checkpoint_gap[`${percentile}_ms`];
    const points = measured.map((block) => [toX(block.height), toY(getValue(block))]);
    const markers = points.map(([cx, cy]) => createShape("circle", { cx, cy, r: 1.5 }));
    const line = createShape("polyline", { points: points.join(" ") });
    shapes.push(createShape("g", { class: `series-${series}` }, line, ...markers));
    const latest = measured.length > 0 ? formatSeconds(getValue(measured.at(-1))) : "–";
    return [series, `${percentile} ${latest}`];
  });
  findElement("lag-chart").replaceChildren(...shapes);
  renderLegend("lag-legend", entries);
}

function renderBlocks(blocks, parameters) {
  const recent = blocks.slice(-RATE_BLOCKS);
  const meanWrites = sumBy(recent, (block) => block.write_count) / recent.length;
  const meanCheckpoints = sumBy(recent, (block) => block.checkpoint_count) / recent.length;
  const percentage = (100 * meanWrites) / parameters.writes_per_block;
  findElement("budget-use").textContent = `${percentage.toFixed(1)}%`;
  findElement("checkpoint-rate").textContent = formatCount(
    (1000 * meanCheckpoints) / parameters.block_time_ms,
  );
  const rows = blocks
    .slice(-8)
    .reverse()
    .map((block) => [
      createElement("a", { href: `v1/blocks/${block.height}` }, formatCount(block.height)),
      formatTime(block.sealed_unix_ms),
      `${block.write_count} of ${parameters.writes_per_block}`,
      ...[block.transaction_count, block.checkpoint_count, block.bytes].map(formatCount),
    ]);
  const headings = ["Height", "Sealed", "Writes", "Transactions", "Checkpoints", "Bytes"];
  findElement("blocks").replaceChildren(createTable(headings, rows));
}

function renderExecutors({ height, leases }, parameters) {
  const getMarginMs = (lease) =>
    Math.max(lease.expiry_height - height, 0) * parameters.block_time_ms;
  const max = parameters.lease_ttl_blocks * parameters.block_time_ms;
  const range = { max, low: max / 4, high: max / 2, optimum: max };
  leases.sort((left, right) => left.expiry_height - right.expiry_height || left.id - right.id);
  const rows = leases.map((lease) => [
    lease.executor,
    String(lease.id),
    `${formatCount(lease.delegation_count)} of ${formatCount(lease.capacity)}`,
    [
      createElement("meter", { ...range, value: getMarginMs(lease) }),
      formatSeconds(getMarginMs(lease)),
    ],
    lease.is_draining ? "draining" : lease.is_cordoned ? "cordoned" : "serving",
  ]);
  const headings = ["Executor", "Lease", "Delegations", "Lease margin", "State"];
  findElement("executors").replaceChildren(createTable(headings, rows, "No executor has a lease."));
  findElement("executor-count").textContent = formatCount(leases.length);
  findElement("delegation-count").textContent = formatCount(
    sumBy(leases, (lease) => lease.delegation_count),
  );
  findElement("least-margin").textContent = leases[0] ? formatSeconds(getMarginMs(leases[0])) : "–";
}

function renderReverts(reverts) {
  const rows = reverts
    .toReversed()
    .map((revert) => [
      formatCount(revert.height),
      formatTime(revert.sealed_unix_ms),
      revert.executor,
      formatName(revert.reason),
      formatCount(revert.delegation_count),
    ]);
  const headings = ["Height", "Time", "Executor", "Reason", "Delegations"];
  findElement("reverts").replaceChildren(
    createTable(headings, rows, "No delegation has reverted."),
  );
}

async function refreshPanels() {
  const status = await fetchJson("status");
  findElement("node").textContent = `${status.name} · ${status.role} · term ${status.term}`;
  findElement("height").textContent = formatCount(status.height);
  // Local reads keep the dashboard working on a node that is cut off from the leader.
  const [parameters, leases, { blocks, reverts }] = await Promise.all([
    fetchJson("parameters"),
    fetchJson("leases", { min_height: 0 }),
    fetchJson("blocks"),
  ]);
  renderExecutors(leases, parameters);
  renderReverts(reverts);
  if (blocks.length > 0) {
    const visible = blocks.filter(({ height }) => height > blocks.at(-1).height - CHART_BLOCKS);
    renderBudget(visible, parameters);
    renderLag(visible);
    renderBlocks(visible, parameters);
  }
  if (status.leader === null) throw new Error("this node knows no leader");
}

async function refreshForever() {
  const alert = findElement("alert");
  try {
    if (!document.hidden) await refreshPanels();
    alert.hidden = true;
  } catch (error) {
    alert.textContent = `These figures may be out of date: ${error.message}`;
    alert.hidden = false;
  }
  setTimeout(refreshForever, REFRESH_INTERVAL_MS);
}

/** Shows printable UTF-8 as text, and anything else in hexadecimal. */
function formatValue(base64) {
  if (base64 === null) return createElement("small", {}, "absent");
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const shown = bytes.subarray(0, MAX_VALUE_BYTES);
  const text = new TextDecoder().decode(shown, { stream: shown.length < bytes.length });
  const toHex = (byte) => byte.toString(16).padStart(2, "0");
  const isBinary = /[^\P{Cc}\n\t]|\ufffd/u.test(text);
  const content = isBinary ? `0x${Array.from(shown, toHex).join("")}` : text;
  const suffix = shown.length < bytes.length ? `… (${formatCount(bytes.length)} bytes)` : "";
  return createElement("code", {}, content + suffix);
}

function createLookupLink(kind, text) {
  return createElement("a", { href: `#${new URLSearchParams({ [kind]: text })}` }, String(text));
}

function describeRecords({ height, records, has_more: hasMore }) {
  const rows = records.map((record) => [
    createLookupLink("record", record.key),
    formatValue(record.value),
    record.version ?? "–",
    record.delegation === null ? "–" : createLookupLink("delegation", record.delegation),
    String(record.sequence ?? "–"),
  ]);
  const headings = ["Key", "Value", "Version", "Delegation", "Sequence"];
  return [
    createTable(headings, rows, "No record has this prefix."),
    createNote(
      `At height ${formatCount(height)}.${hasMore ? " More records have this prefix." : ""}`,
    ),
  ];
}

function describeDelegation(delegation) {
  const { state, reason, resumable, successor, outcome, keys } = delegation;
  const rows = [
    ["Name", delegation.name],
    ["Executor", delegation.executor],
    [
      "State",
      [state, reason && formatName(reason), resumable && "resumable"].filter(Boolean).join(", "),
    ],
    [
      "Checkpoint",
      `sequence ${delegation.committed_sequence} at height ${delegation.committed_height}`,
    ],
    successor !== null && ["Successor", createLookupLink("delegation", successor)],
    outcome !== null && ["Outcome", formatName(outcome.kind)],
    keys !== null && ["Keys", keys.flatMap((key) => [createLookupLink("record", key), " "])],
  ];
  return [createTable(["Delegation", String(delegation.number)], rows.filter(Boolean))];
}

const LOOKUPS = new Map([
  ["record", async (key) => describeRecords(await fetchJson("records", { key }))],
  ["prefix", async (prefix) => describeRecords(await fetchJson("records/list", { prefix }))],
  [
    "delegation",
    async (number) => {
      if (!/^\d+$/.test(number)) throw new Error("a delegation number has only digits");
      return describeDelegation(await fetchJson(`delegations/${number}`));
    },
  ],
]);

/** Runs the look-up that the URL's fragment names, so that a look-up has a link and a history. */
async function runLookup() {
  const fragment = location.hash;
  const [kind, text] = [...new URLSearchParams(fragment.slice(1))][0] ?? [];
  if (!LOOKUPS.has(kind)) return;
  findElement("lookup-kind").value = kind;
  findElement("lookup-text").value = text;
  const result = await LOOKUPS.get(kind)(text).catch((error) => [
    createElement("p", { class: "error" }, error.message),
  ]);
  if (fragment === location.hash) findElement("lookup-result").replaceChildren(...result);
}

findElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const link = createLookupLink(findElement("lookup-kind").value, findElement("lookup-text").value);
  history.pushState(null, "", link.href);
  runLookup();
});
addEventListener("hashchange", runLookup);
runLookup();
refreshForever();
