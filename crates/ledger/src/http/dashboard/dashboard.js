// Refreshes the panels and the banner.

import { fetchChain, fetchNodes } from "./cluster.js";
import { createElement, findElement, updateElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { findStaleCause, iterateChainProblems, iterateNodeProblems } from "./health.js";
import { startLookups } from "./lookup.js";
import { renderChain, renderExecutors, renderNodes } from "./panels.js";
import { getLastBlockAgeMs, getSilenceMs, updateTimeline } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;

/** The last successful answers, and the errors of the last attempts. */
let nodes, chain, nodesError, chainError;

async function refreshNodes() {
  nodes = await fetchNodes();
  renderNodes(nodes);
}

async function refreshChain() {
  chain = await fetchChain();
  updateTimeline(chain);
  renderChain(chain);
}

function describeStaleness(cause) {
  if (!chain) return `There are no figures: ${cause}.`;
  return `These figures are ${formatDuration(getLastBlockAgeMs())} old: ${cause}.`;
}

function renderHealth() {
  if (document.hidden || !(nodesError || (nodes && (chain || chainError)))) return;
  const staleCause = nodesError
    ? `this node does not answer (${nodesError.message})`
    : (findStaleCause(nodes, getSilenceMs()) ?? chainError?.message);
  const problems = [
    ...(staleCause ? [["critical", describeStaleness(staleCause)]] : []),
    ...(nodesError ? [] : iterateNodeProblems(nodes)),
    ...(staleCause ? [] : iterateChainProblems(chain)),
  ];
  const hasLevel = (expected) => problems.some(([level]) => level === expected);
  findElement("health").className = ["critical", "warning"].find(hasLevel) ?? "good";
  document.body.classList.toggle("stale", Boolean(staleCause));
  document.body.classList.toggle("unanswered", Boolean(nodesError));
  if (problems.length === 0) problems.push(["good", "The cluster is healthy."]);
  updateElement(
    "health",
    problems.map(([level, text]) => createElement("li", { class: level }, text)),
  );
}

/** The two refreshes are separate, because a silent voter delays the nodes' by its timeout. */
async function refreshForever(refresh, setError) {
  for (;;) {
    if (!document.hidden) setError(await refresh().catch((error) => error));
    renderHealth();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

findElement("executor-filter").addEventListener("input", () => chain && renderExecutors(chain));
// The age keeps counting while requests hang.
setInterval(renderHealth, REFRESH_INTERVAL_MS);
refreshForever(refreshNodes, (error) => (nodesError = error));
refreshForever(refreshChain, (error) => (chainError = error));
startLookups();
