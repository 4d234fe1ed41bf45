// Repetition of a case whose trigger races with a checkpoint.
import { spawnIsolatedScript } from "./case.mjs";

const MAX_ATTEMPT_COUNT = 20;
const MISS_MESSAGE = "the attempt missed the trigger";

/**
 * Runs the script in child processes until one fails, or passes without `reportMissedTrigger`, and exits
 * with its status. Returns only in a child process.
 * @returns {void}
 */
export function repeatUntilTriggered() {
  if (process.env.CASE_ATTEMPT) return;
  for (let attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
    const { status, stdout } = spawnIsolatedScript({
      environment: { CASE_ATTEMPT: String(attempt) },
      stdout: "pipe",
    });
    process.stdout.write(stdout);
    if (status !== 0 || !stdout.includes(MISS_MESSAGE)) process.exit(status);
  }
  console.log(`ERROR: all ${MAX_ATTEMPT_COUNT} attempts missed the trigger`);
  process.exit(2);
}

/**
 * Makes `repeatUntilTriggered` discard a pass of this attempt. A failure still counts.
 * @param {string} cause
 * @returns {void}
 */
export function reportMissedTrigger(cause) {
  console.log(`${MISS_MESSAGE}: ${cause}`);
}
