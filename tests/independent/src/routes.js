/**
 * Matches whose owner has its own route to the executors, which is congested, drops its open
 * connections silently, or is cut while another client plays. None of that may end the match.
 */
import { Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS, startName } from "./names.js";
import { createRandom, ignoreRefusal, sleep } from "./support.js";
import { KEY_PREFIX } from "./table.js";

/** Each route is named after the condition of `proxy.js` that it gets. */
export const IMPAIRED_ROUTES = ["congested", "stale", "cut"];
const IMPAIRMENT_MS = 12000; // The 3 s until a report and the 4 s until a revoke fit with a margin.
const VALUE_BYTES = 4096; // Ten of these per second are 1.5 times what a congested connection carries.

async function impairRoute(context, route, name, handles, key) {
  const pending = [];
  const start = performance.now();
  context.cluster.setRouteImpaired(route, true);
  while (performance.now() < start + IMPAIRMENT_MS && !context.isStopping) {
    for (const handle of handles) {
      handle.acknowledgeRollback();
      const applied = handle.apply(new Transaction().put(key, new Uint8Array(VALUE_BYTES)));
      pending.push(applied.then(({ committed }) => committed).catch(ignoreRefusal));
    }
    await sleep(100);
  }
  context.cluster.setRouteImpaired(route, false);
  await Promise.race([Promise.all(pending), sleep(30000)]);
  context.recordEvent("impairment", { route, name, start });
}

/** Ends once `context.isStopping` is set and every match has its outcome. */
export async function runRoute(context, route) {
  const random = createRandom(`${context.seed}/routes/${route}`);
  for (let round = 0; !context.isStopping; round++) {
    const name = `route/${route}/${round}`;
    const key = KEY_PREFIX + name;
    const options = { keys: [key], autoResume: true, ...random.pick(RECOVERY_TERMS) };
    const handles = [await startName(context.routeClients[route], name, options)];
    if (route === "cut") {
      handles.push(await context.client.attach(name, { slot: 1 }).catch(ignoreRefusal));
    }
    if (handles.every(Boolean)) await impairRoute(context, route, name, handles, key);
    await endName(context, name, key);
    handles.forEach((handle) => handle?.close());
  }
}
