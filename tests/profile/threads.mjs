// Samples how the threads of a cluster's processes spend their time.

import { readdirSync, readFileSync } from "node:fs";

const CLOCK_TICKS_PER_S = 100;

/** A process or a thread can exit at any moment. */
function readIfPresent(read) {
  try {
    return read();
  } catch (error) {
    if (!["ENOENT", "ESRCH"].includes(error.code)) throw error;
    return undefined;
  }
}

function readThread(directory) {
  const [, name, rest] = /\((.*)\) (.*)/s.exec(readFileSync(`${directory}/stat`, "utf8"));
  const fields = rest.split(" ");
  const queuedNs = Number(readFileSync(`${directory}/schedstat`, "utf8").split(" ")[1]);
  return {
    name: name.replace(/[-\d]+$/, ""),
    isOnDisk: fields[0] === "D",
    user: fields[11] / CLOCK_TICKS_PER_S,
    kernel: fields[12] / CLOCK_TICKS_PER_S,
    queued: queuedNs / 1e9,
  };
}

export class ThreadSampler {
  #previous = new Map();
  /** By role and thread name: the seconds in each state, and those that were observed. */
  totals = new Map();

  /** Each of `processes` has a `role` and a `pid`. */
  sampleProcesses(processes) {
    const timeS = performance.now() / 1000;
    for (const { role, pid } of processes) {
      for (const id of readIfPresent(() => readdirSync(`/proc/${pid}/task`)) ?? []) {
        const thread = readIfPresent(() => readThread(`/proc/${pid}/task/${id}`));
        if (thread) this.#addSample(role, id, { ...thread, timeS });
      }
    }
  }

  #addSample(role, id, thread) {
    const previous = this.#previous.get(id);
    this.#previous.set(id, thread);
    if (!previous) return;
    const key = `${role}/${thread.name}`;
    const total = this.totals.get(key) ?? { user: 0, kernel: 0, queued: 0, disk: 0, observed: 0 };
    for (const state of ["user", "kernel", "queued"])
      total[state] += thread[state] - previous[state];
    total.observed += thread.timeS - previous.timeS;
    if (thread.isOnDisk) total.disk += thread.timeS - previous.timeS;
    this.totals.set(key, total);
  }
}
