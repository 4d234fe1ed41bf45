// P1, DEL-9: as promoted-standby-never-commits, with a state that fits one small packet. No read times
// out, but the standby's echoes to the ledger are lost, and each one blocks its connection.
process.argv.push("--value-bytes", "50");
await import("./promoted-standby-never-commits.mjs");
