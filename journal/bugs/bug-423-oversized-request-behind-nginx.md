# Bug 423: oversized requests made nginx answer 502 to other clients

- **Found by** the independent test of reported failures. While one client posted 1.8 MB ten times a second, most of another's requests failed.
- **Cause.** The node refused from the headers and closed with unread input. That reset the connection, and nginx marked the node as down.
- **Fix.** Every HTTP connection ends with a lingering close: it discards input until the peer closes, for at most 5 s. That covers each early refusal, with any proxy.
- **Rejected.** `max_fails=0` would send a fifth of all requests to a dead voter first. Lower limits in nginx would replace `too_large` with its HTML page, and cover only those two refusals.
- **Test.** `connections/oversized-body-disables-proxy-upstreams`.
- **Cost.** A client that does not close keeps its connection's slot for 5 s longer.
