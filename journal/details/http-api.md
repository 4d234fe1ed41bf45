# HTTP API: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/http-api.md) leaves out. The code takes precedence.

## Writes

Transactions on a delegation go to its executor, through an SDK. `/v1/socket` carries the SDKs' binary protocol
over WebSocket. Each message of the client is one frame's payload. The node's messages carry its length-prefixed frames
in pieces of at most 8 KiB, so that a browser sees a large response arrive.
