// The figures and the tables.

import { CHART_BLOCKS, renderBudget, renderLag } from "./charts.js";
import {
  createBadge,
  createElement,
  createLink,
  createNote,
  createTable,
  findElement,
  updateElement,
} from "./dom.js";
import {
  createDelegationLink,
  createOwnerLink,
  formatBytes,
  formatCount,
  formatDuration,
  formatName,
  formatPercent,
  formatQuantity,
  formatSeconds,
  formatTime,
  sumBy,
} from "./format.js";
import {
  findLeader,
  findNodeProblem,
  findRelayProblem,
  formatNodeName,
  getQuotaLevel,
  getQuotaUse,
  selectFullerLimit,
  MAX_UTILIZATION,
} from "./health.js";

/** A longer table shows the rows that matter most, and says how many it leaves out. */
const MAX_ROWS = 50;
const MAX_BLOCK_ROWS = 8;

function createShortTable(headings, items, createRow, emptyText) {
  const table = createTable(headings, items.slice(0, MAX_ROWS).map(createRow), emptyText);
  return [
    table,
    items.length > MAX_ROWS && createNote(`And ${formatCount(items.length - MAX_ROWS)} more.`),
  ];
}

export function renderNodes({ status, voters, replicas, archives, relays }) {
  updateElement("node", `${status.name} · ${status.role} · term ${status.term}`);
  const leader = findLeader(voters);
  updateElement("leader", leader?.name ?? "none");
  const current = voters.filter((voter) => !findNodeProblem(voter, voters));
  updateElement("voter-count", `${current.length} of ${voters.length}`);
  const createRows = (nodes, role) =>
    nodes.map((node) => {
      const problem = findNodeProblem(node, voters);
      return [
        node.index,
        formatNodeName(node),
        problem
          ? [
              createBadge("critical", problem),
              node.error && createElement("small", {}, ` ${node.error}`),
            ]
          : createBadge("good", node.status === leader ? "leader" : role),
        node.status ? formatCount(node.status.height) : "–",
        node.address,
      ];
    });
  const rows = [
    ...createRows(voters, "follower"),
    ...createRows(replicas, "replica"),
    ...createRows(archives, "archive"),
  ];
  updateElement("voters", createTable(["Node", "State", "Height", "Address"], rows));
  const headings = ["Relay", "State", "Spectators", "Address"];
  updateElement("relays", relays.length > 0 && createTable(headings, relays.map(createRelayRow)));
}

function createRelayRow({ address, status }) {
  const problem = findRelayProblem({ status });
  return [
    address,
    status?.name ?? "–",
    problem ? createBadge("critical", problem) : createBadge("good", "serving"),
    status
      ? `${formatCount(status.spectator_count)} of ${formatCount(status.max_spectators)}`
      : "–",
    address,
  ];
}

export function renderChain(chain) {
  const { leases, parameters } = chain;
  updateElement("height", formatCount(chain.height));
  updateElement("executor-count", formatCount(leases.length));
  updateElement("delegation-count", formatCount(sumBy(leases, (lease) => lease.delegation_count)));
  updateElement("protected-count", formatCount(chain.protectedCount));
  updateElement("budget-use", formatPercent(chain.budgetUse));
  updateElement("checkpoint-rate", formatCount(chain.checkpointRate));
  updateElement("commit-lag", chain.commitLagMs > 0 ? formatSeconds(chain.commitLagMs) : "–");
  renderExecutors(chain);
  renderIncidents(chain);
  renderQuotas(chain.quotas);
  renderPrograms(chain);
  const blocks = chain.blocks.filter(
    ({ height }) => height > chain.blocks.at(-1).height - CHART_BLOCKS,
  );
  if (blocks.length === 0) return;
  renderBudget(blocks, parameters);
  renderLag(blocks);
  renderBlocks(blocks, parameters);
}

const listLabels = ({ region, zone }) => [region, zone].filter(Boolean);

export function renderExecutors({ leases, parameters }) {
  const filter = findElement("executor-filter").value.trim();
  const getRank = (lease) =>
    lease.isLate ? 0 : lease.isServing && lease.utilization <= MAX_UTILIZATION ? 2 : 1;
  const collator = new Intl.Collator("en", { numeric: true });
  const shown = leases
    .filter((lease) => [lease.executor, ...listLabels(lease)].some((text) => text.includes(filter)))
    .sort(
      (left, right) =>
        getRank(left) - getRank(right) || collator.compare(left.executor, right.executor),
    );
  const max = parameters.lease_ttl_blocks * parameters.block_time_ms;
  const range = { max, low: max / 4, high: max / 2, optimum: max };
  const describeState = (lease) => {
    if (lease.isLate) return createBadge("critical", "late");
    if (lease.isServing) return createBadge("good", "serving");
    return createBadge("warning", lease.is_draining ? "draining" : "cordoned");
  };
  const createRow = (lease) => [
    lease.id,
    [lease.executor, listLabels(lease).map((label) => createElement("small", {}, ` ${label}`))],
    describeState(lease),
    `${formatCount(lease.delegation_count)} of ${formatCount(lease.capacity)}`,
    formatCount(lease.standbyCount),
    formatBytes(lease.byte_count),
    `${Math.round(100 * lease.utilization)}%`,
    [createElement("meter", { ...range, value: lease.marginMs }), formatSeconds(lease.marginMs)],
  ];
  const headings = [
    "Executor",
    "State",
    "Delegations",
    "Standby for",
    "Size",
    "Busy",
    "Lease margin",
  ];
  const emptyText =
    leases.length > 0 ? "No executor has such a name, region or zone." : "No executor has a lease.";
  updateElement("executors", createShortTable(headings, shown, createRow, emptyText));
}

function createDelegationList({ delegations = [], delegation_count: count = 0 }) {
  const links = delegations.map((number) => [createDelegationLink(number), " "]);
  const summary = createElement("summary", {}, formatQuantity(count, "delegation"));
  const rest = count > links.length && `and ${formatCount(count - links.length)} more`;
  return count <= 3 ? links : createElement("details", {}, summary, links, rest);
}

/** For each list of the chain's activity, what describes one of its incidents. */
const INCIDENT_DESCRIPTIONS = {
  reverts: ({ executor, reason }) => [
    createBadge("critical", "reverted"),
    ` on ${executor}: ${formatName(reason)}`,
  ],
  failovers: ({ executor }) => [
    createBadge("warning", "failed over"),
    ` to ${executor ?? "a standby"}`,
  ],
  lost_executors: ({ executor }) => [createBadge("warning", "lost"), ` ${executor}`],
  unprotected_periods: (period) => {
    const durations = new Set([period.min_duration_ms, period.duration_ms].map(formatDuration));
    return [
      createBadge("warning", period.has_ended ? "had no standby" : "no standby"),
      ` for ${[...durations].join(" to ")}`,
    ];
  },
};

function renderIncidents(chain) {
  const incidents = Object.keys(INCIDENT_DESCRIPTIONS)
    .flatMap((kind) => chain[kind].map((incident) => ({ kind, ...incident })))
    .sort(
      (left, right) =>
        (right.has_ended === false) - (left.has_ended === false) || right.height - left.height,
    );
  const createRow = (incident) => [
    [incident.kind, incident.height, incident.group ?? incident.executor, incident.reason].join(),
    formatTime(incident.sealed_unix_ms),
    INCIDENT_DESCRIPTIONS[incident.kind](incident),
    createDelegationList(incident),
  ];
  updateElement(
    "incidents",
    createShortTable(["Time", "Event", "Delegations"], incidents, createRow, "Nothing has failed."),
  );
}

function renderPrograms({ programs, principals }) {
  const createRow = ({ owner, hash, byte_count: byteCount }) => [
    `${owner} ${hash}`,
    createElement("code", {}, hash),
    createOwnerLink(principals, owner),
    formatBytes(byteCount),
  ];
  updateElement(
    "programs",
    createShortTable(["Hash", "Owner", "Size"], programs, createRow, "No program is deployed."),
  );
}

function renderQuotas({ chain, principals }) {
  const used = Object.entries(principals)
    .filter(([, quota]) => quota.used_bytes > 0)
    .sort(([, left], [, right]) => getQuotaUse(right) - getQuotaUse(left));
  const createRow = ([name, quota]) => {
    const [largestKind] = Object.entries(quota.usage).sort(
      ([, left], [, right]) => right - left,
    )[0];
    return [
      JSON.stringify(name),
      name === null ? "Whole chain" : createLink({ owner: name }, name),
      createBadge(getQuotaLevel(quota), formatPercent(getQuotaUse(quota))),
      selectFullerLimit(quota)
        .map((byteCount) => formatBytes(byteCount))
        .join(" of "),
      largestKind,
    ];
  };
  updateElement(
    "quotas",
    createShortTable(["Principal", "Use", "Size", "Mostly"], [[null, chain], ...used], createRow),
  );
}

function renderBlocks(blocks, parameters) {
  const createRow = (block) => [
    block.height,
    createElement("a", { href: `v1/blocks/${block.height}` }, formatCount(block.height)),
    formatTime(block.sealed_unix_ms),
    `${block.write_count} of ${parameters.writes_per_block}`,
    ...[block.transaction_count, block.checkpoint_count, block.bytes].map(formatCount),
  ];
  // Each row would leave the table within seconds, so it stands still while someone is in it.
  const element = findElement("blocks");
  const selection = getSelection();
  const isPaused =
    element.contains(document.activeElement) ||
    (!selection.isCollapsed && element.contains(selection.anchorNode));
  updateElement("blocks-state", isPaused ? "paused while selected" : "");
  if (isPaused) return;
  const headings = ["Height", "Sealed", "Writes", "Transactions", "Checkpoints", "Bytes"];
  updateElement(
    "blocks",
    createTable(headings, blocks.slice(-MAX_BLOCK_ROWS).reverse().map(createRow)),
  );
}
