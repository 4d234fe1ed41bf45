/** Observes delegations and their handles. */

/** Follows the successors of delegation `number`. */
export async function getLatestDelegation(client, number) {
  for (;;) {
    const info = await client.getDelegation(number);
    if (info.end?.continuation.type !== "successor") return info;
    number = info.end.continuation.value.number;
  }
}

export function recordEvents(handle) {
  const events = [];
  handle.addListener((event) => events.push(event));
  return events;
}
