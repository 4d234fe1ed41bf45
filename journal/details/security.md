# Security: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/security.md) leaves out. The code takes precedence.

## Tokens

| Token | Allows | Valid |
|---|---|---|
| A player's | Reading one delegation, and in one slot only the [rules that the owner listed](../../docs/reference/delegations.md#tokens). The owner can also limit which records it reads, and allow calls of the program. | On that delegation and its successors, until it expires (1 hour by default) or the owner closes or resets the slot |
| An observer's | Reading all records of one delegation | The same, until it expires |
| A [delayed](../../docs/reference/subscriptions.md#delayed-tokens) one | Reading those that are older than its delay | The same |
| The owner's, which the SDKs sign for themselves | Everything, on the owner's delegations of one executor process | On that process's lease only. It opens channels for 10 minutes. |

| A player or an observer cannot | Because |
|---|---|
| Create or destroy value without a rule for it | Each `add`, `put`, `patch`, `delete` and `release` needs a rule. A transfer rule fixes both offsets and the direction, and the integers of a token's rules may not overlap. |
| End the match | `finish` needs `may_finish`, and a call of the program `may_call`. |
| Use up the owner's room | It grows its records to `max_bytes` at most, and never into the last eighth of the delegation's size limit. |
| Flood the executor or a subscriber | Transactions, their bytes and snapshots have rate limits. They belong to the slot or the observer's token, so reconnecting does not reset them. |
| Lock others out | Part of the [slot epochs](../../docs/reference/delegations.md#writer-slots) and of the observer channels is reserved for the other tokens and the owner. |

## Transport

| Connection | The server presents | The client presents |
|---|---|---|
| Between ledger nodes | The certificate of its host and index | The certificate of the index that it claims |
| From an executor, or a ledger node that forwards a write, to a voter | The certificate of its host and index | Nothing; its requests are signed |
| From an executor to its [standby](../../docs/reference/standby.md) | The certificate of its host | Nothing; it proves its lease's key |
| From an SDK, a browser, a [proxy](../../docs/guides/proxy.md) or Prometheus to any node | [Your own certificate](../../docs/guides/operations.md#serve-your-own-certificates) if the node has one for the requested name, and otherwise that of its host | The same |

The UDP [probes](../../docs/internals/scheduling.md#expiry) are not encrypted, and show only a lease's ID, a height and counters. Each has a MAC, whose key is for one chain, lease and voter, and travels over TLS.
A forged or replayed datagram gets no answer, and a valid one at most three probes. No datagram can end a lease.

## Limits

| Resource | Limit | Beyond it |
|---|---|---|
| Connections per listener | 16,384, and 1,024 of them per host ([configurable](../../docs/reference/configuration.md#ledger-node)) | Closed at once. A full listener closes a connection of the host that has the most instead. |
| TLS handshake, and the first message | 5 s each | Closed |
| A request frame | 1 MiB and 1 KiB, checked from its header | `too_large`, then closed |
| An HTTP request | 80 KiB of headers; 1.5 MiB of body | 431; 400 with `too_large` |
| Time for one frame, or for an HTTP request's headers or body | 10 s. A frame that arrives at 4 KiB/s or more may take longer. | Closed |
| Incomplete large requests, in all | 128 MiB of frames and 64 HTTP bodies on a ledger node | Large requests wait, and small ones do not |
| Unsent large responses, in all | 512 MiB per listener of a ledger node | `overloaded` |
| Client buffers on an executor, in all | 512 MiB | The largest user is closed |
| State of one principal; of the chain | 96 GiB; 128 GiB, of which 8 and 16 in memory ([configurable](../../docs/reference/quotas.md)) | `quota_exceeded` |
| Watches per connection | 1,024 | Refused |
| Event streams and WebSockets | 75% of the HTTP connections | `overloaded` |

Anonymous work cannot delay blocks or renewals. Consensus, block building and the connections that have proved a lease each have their own
threads, and those connections are exempt from the shared memory limits. An unknown signer is refused before its signature is checked, and a
transaction that fails costs no budget. Hosts that fill a listener lose connections to any host that has fewer, so they cannot keep an executor or a match server out.
A flood that saturates the network takes a firewall.

## Tests

`crates/cli/tests/security` shows on a running cluster that these are refused and change nothing: an unknown or withdrawn key, a write outside
its prefix, a replayed transaction, another chain's transaction, a commit by another executor, and a token that is forged, expired or used beyond its
scope. `crates/executor/tests/engine/tokens.rs` covers the limits of tokens. The cluster tests also send oversized, truncated and slow input to every listener,
and use HTTP, event streams and WebSockets over TLS with a separate client. `crates/runtime/tests/runtime` covers the sandbox.
`crates/deployment/tests/tls.rs` covers foreign certificates and the name constraints, and `crates/cli/tests/operations/deployed.rs` a certificate that claims another role or index.
