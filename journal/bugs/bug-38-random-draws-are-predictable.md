# Bug 38: one draw reveals the others

**Found by** the independent test of data and programs. A player computed the opponent's hand from a public draw of the same call.

**Cause.** The output function of SplitMix64 is invertible.

**Fix.** A draw is SipHash-2-4 of a counter, keyed by the seed and the sequence. It costs more fuel per draw (not measured). The ABI's seed has 64 bits, so a search takes 2^64 evaluations per sequence. The generator is part of the module, so a deployed program must be rebuilt.

**Tests.** `programs/random-draws-are-predictable`.
