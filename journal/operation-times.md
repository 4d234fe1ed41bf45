# The time of every operation

`leasehold-capacity operations`, release build, on an idle local cluster. The machine has 32 cores, and had a load
average of about 45 from other work. Milliseconds: the median (and the maximum) of 5 rounds.

| Operation | 50 records of 64 B | 1024 records of 512 B |
|---|---|---|
| SDK write | 394.25 (395.33) | 393.33 (402.94) |
| SDK delegate | 400.30 (400.97) | 401.10 (402.66) |
| SDK apply, one patch | 0.30 (0.32) | 0.31 (1.26) |
| SDK apply, every record | 0.24 (0.37) | 1.17 (1.78) |
| SDK explicit checkpoint | 399.60 (404.87) | 398.22 (406.10) |
| SDK read, executor | 0.33 (0.91) | 1.00 (1.37) |
| SDK read, ledger | 1.45 (1.90) | 2.38 (3.69) |
| SDK get_delegation | 1.21 (2.31) | 1.56 (1.82) |
| SDK get_checkpoint | 1.50 (6.30) | 2.21 (2.94) |
| HTTP records | 1.56 (1.91) | 5.20 (11.19) |
| HTTP record list | 1.86 (2.24) | 4.53 (5.30) |
| HTTP delegation | 1.35 (1.56) | 1.84 (2.98) |
| HTTP checkpoint | 1.24 (1.47) | 3.38 (3.94) |
| HTTP block | 0.39 (0.46) | 2.14 (2.42) |
| HTTP leases | 1.10 (1.60) | 1.62 (2.66) |
| HTTP outcomes | 1.42 (1.65) | 1.41 (2.16) |
| HTTP status | 0.39 (0.54) | 0.41 (0.54) |
| HTTP metrics, ledger | 0.29 (0.46) | 0.31 (0.61) |
| HTTP metrics, executor | 0.63 (0.98) | 0.60 (1.72) |
| SDK attach | 4.20 (5.22) | 5.36 (6.54) |
| SDK extend | 375.10 (378.11) | 357.32 (363.35) |
| SDK revoke, until writable | 802.61 (805.87) | 803.33 (804.11) |
| SDK resume | 399.34 (402.18) | 399.48 (406.56) |
| SDK finish | 400.26 (403.40) | 399.07 (404.69) |
| CLI put | 401.02 (402.12) | 397.95 (406.21) |
| CLI delegate | 401.56 (406.89) | 398.53 (401.83) |
| CLI apply | 8.70 (22.63) | 14.94 (16.45) |
| CLI apply, committed | 388.80 (393.26) | 379.11 (382.39) |
| CLI get | 6.62 (7.89) | 12.95 (19.96) |
| CLI delegation | 6.95 (16.42) | 7.06 (7.90) |
| CLI status | 6.91 (7.91) | 6.36 (7.45) |
| CLI undelegate | 380.81 (383.55) | 375.07 (375.63) |

Each operation follows the previous one at once, so a ledger transaction waits one whole block. A revoke needs two:
its own, and that of the final checkpoint. No operation that waits for a block is slower at the maximum size, and the
others take at most 7 ms more. Up to a delegation's maximum size, there is no gap to fix.

**Wrong guess.** An earlier run, at twice the load, showed 70 ms for the large `apply` command, and I suspected a
quadratic step in the parsing of its 1,024 arguments. callgrind counted 4.5 million instructions for the whole command,
so it was scheduling noise.

**The worst gap** lies beyond this table, in the largest read that the limits allow. [http-api.md](http-api.md) has it and its fix.
