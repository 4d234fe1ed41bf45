// A record's settled changes, which this node reads from an archive.

import { fetchPath } from "./cluster.js";
import { createElement, createLink, createNote, createTable } from "./dom.js";
import { createDelegationLink, createOwnerLink, createValue, formatCount } from "./format.js";

const RECENT_MS = 10 * 60_000;

/** A failure is only a note, because the rest of the look-up needs no archive. */
export async function describeHistory(context, key, after) {
  const heading = createElement("h3", {}, "History");
  let page;
  try {
    page = await fetchPath("history.json", { key, ...(after !== undefined && { after }) });
  } catch (error) {
    return [heading, createNote(error.message)];
  }
  const createRow = (change) => [
    change.height,
    formatCount(change.height),
    new Date(change.sealed_unix_ms).toLocaleString("en-GB"),
    change.cause,
    change.principal === null ? "–" : createOwnerLink(context.principals, change.principal),
    change.delegation === null ? "none" : createDelegationLink(change.delegation),
    change.cause === "private" ? "private" : createValue(change.value),
    change.held_credit ? BigInt(change.held_credit).toLocaleString("en-US") : "–",
  ];
  const headings = ["Height", "Time", "Cause", "By", "Locked by", "Value", "Held credit"];
  const emptyText = `No change after height ${formatCount(Number(after ?? page.oldest_height))}.`;
  const recentHeight = page.height - Math.ceil(RECENT_MS / context.blockTimeMs);
  const hasMore = page.next_height < page.height;
  const createPageLink = (text, query) => [createLink({ record: key, ...query }, text), " "];
  return [
    heading,
    createElement(
      "div",
      { id: "history" },
      createTable(headings, page.changes.map(createRow), emptyText),
    ),
    createNote(
      after !== undefined && createPageLink("Oldest changes"),
      hasMore && createPageLink("Next page", { after: page.next_height }),
      hasMore &&
        recentHeight > page.next_height &&
        createPageLink("Last 10 minutes", { after: recentHeight }),
    ),
  ];
}
