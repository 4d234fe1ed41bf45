# Configuration: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/configuration.md) leaves out. The code takes precedence.

## Ledger node

| `snapshot_interval_bytes` | The least growth of the log between two snapshots, unless its blocks change many records or are slow to execute. Up to four times as much is kept for peers that lag, and the size of the state more while one catches up. Default 256 MiB. |
