// P5, LED-5: all voters freeze for about 2 s and then run for 300 ms, for 65 s. A frozen voter's host
// drops packets, and a running one drops none. The executors never pause, so none may lose its lease.
// --control freezes the voters once, for the same time. Options: --freeze-ms N, --run-ms N.
import { runCase } from "../support/case.mjs";
import { freezeVoters } from "../support/voter-freezes.mjs";

await runCase(() => freezeVoters({ blocksUdp: false }));
