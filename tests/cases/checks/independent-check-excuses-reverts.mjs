// P5: the independent check must report an automatic revoke that reverts a healthy executor's match, also under
// congestion, and also if the name was revoked once before that delegation began. --control omits both events.
import { CHECKS } from "../../independent/src/checks.js";
import { History } from "../../independent/src/history.js";
import { isControl, runCase } from "../support/case.mjs";

const [name, executor] = ["audit/table/0", "executor-1"];
const REVERT_EVENTS = [
  { type: "block", at: 40_000, height: 100 },
  { type: "block", at: 80_000, height: 200 },
  {
    type: "delegation",
    at: 90_000,
    name,
    executor,
    number: 2,
    startHeight: 100,
    endedHeight: 200,
    state: "reverted",
    reason: "revoked",
  },
];
const EXCUSES = {
  congestion: {
    type: "fault",
    action: "cut_from_clients_congested",
    nodes: [executor],
    start: 60_000,
    at: 85_000,
  },
  "an earlier revoke": { type: "revoke", at: 1000, name },
};

await runCase({ ignoresRejections: true }, async () => {
  const acceptedExcuses = Object.keys(EXCUSES).filter((excuse) => {
    const events = REVERT_EVENTS.concat(isControl ? [] : EXCUSES[excuse]).sort(
      (left, right) => left.at - right.at,
    );
    return [...CHECKS["P5 healthy reverts"](new History(events))].length === 0;
  });
  return {
    hasPassed: acceptedExcuses.length === 0,
    message: `the revert is excused by: ${acceptedExcuses.join(", ") || "nothing"}`,
  };
});
