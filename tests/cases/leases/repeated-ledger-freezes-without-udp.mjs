// P5: as repeated-ledger-freezes-expire-leases, with its options, while a firewall drops all UDP.
import { runCase } from "../support/case.mjs";
import { freezeVoters } from "../support/voter-freezes.mjs";

await runCase(() => freezeVoters({ blocksUdp: true }));
