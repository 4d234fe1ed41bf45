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
  formatBytes,
  formatCount,
  formatName,
  formatPercent,
  formatQuantity,
  formatSeconds,
  formatTime,
  sumBy,
} from "./format.js";
import { findLeader, findVoterProblem, getQuotaUse, isNearlyFull } from "./health.js";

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

export function renderNodes({ status, voters }) {
  updateElement("node", `${status.name} · ${status.role} · term ${status.term}`);
  const leader = findLeader(voters);
  const problems = voters.map((voter) => findVoterProblem(voter, voters));
  updateElement("leader", leader?.name ?? "none");
  updateElement(
    "voter-count",
    `${problems.filter((problem) => !problem).length} of ${voters.length}`,
  );
  const rows = voters.map((voter, index) => [
    index,
    voter.status?.name ?? `voter ${index + 1}`,
    problems[index]
      ? [
          createBadge("critical", problems[index]),
          voter.error && createElement("small", {}, ` ${voter.error}`),
        ]
      : createBadge("good", voter.status === leader ? "leader" : "follower"),
    voter.status ? formatCount(voter.status.height) : "–",
    voter.address,
  ]);
  updateElement("voters", createTable(["Voter", "State", "Height", "Address"], rows));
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
  const blocks = chain.blocks.filter(
    ({ height }) => height > chain.blocks.at(-1).height - CHART_BLOCKS,
  );
  if (blocks.length === 0) return;
  renderBudget(blocks, parameters);
  renderLag(blocks);
  renderBlocks(blocks, parameters);
}

export function renderExecutors({ leases, parameters }) {
  const filter = findElement("executor-filter").value.trim();
  const getRank = (lease) => (lease.isLate ? 0 : lease.isServing ? 2 : 1);
  const collator = new Intl.Collator("en", { numeric: true });
  const shown = leases
    .filter((lease) => lease.executor.includes(filter))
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
    lease.executor,
    describeState(lease),
    `${formatCount(lease.delegation_count)} of ${formatCount(lease.capacity)}`,
    formatCount(lease.standbyCount),
    formatBytes(lease.byte_count),
    [createElement("meter", { ...range, value: lease.marginMs }), formatSeconds(lease.marginMs)],
  ];
  const headings = ["Executor", "State", "Delegations", "Standby for", "Size", "Lease margin"];
  const emptyText = leases.length > 0 ? "No executor has such a name." : "No executor has a lease.";
  updateElement("executors", createShortTable(headings, shown, createRow, emptyText));
}

function renderIncidents({ reverts, failovers }) {
  const createRow = (incident) => {
    const { height, executor, reason, delegations, delegation_count: count } = incident;
    const links = delegations.map((number) => [createDelegationLink(number), " "]);
    const summary = createElement("summary", {}, formatQuantity(count, "delegation"));
    const rest = count > links.length && `and ${formatCount(count - links.length)} more`;
    return [
      `${height} ${delegations[0]}`,
      formatTime(incident.sealed_unix_ms),
      reason
        ? [createBadge("critical", "reverted"), ` on ${executor}: ${formatName(reason)}`]
        : [createBadge("warning", "failed over"), ` to ${executor ?? "a standby"}`],
      count <= 3 ? links : createElement("details", {}, summary, links, rest),
    ];
  };
  const incidents = [...reverts, ...failovers].sort((left, right) => right.height - left.height);
  const emptyText = "No delegation has reverted or failed over.";
  updateElement(
    "incidents",
    createShortTable(["Time", "Event", "Delegations"], incidents, createRow, emptyText),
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
      createBadge(isNearlyFull(quota) ? "warning" : "good", formatPercent(getQuotaUse(quota))),
      `${formatBytes(quota.used_bytes)} of ${formatBytes(quota.limit_bytes)}`,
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
