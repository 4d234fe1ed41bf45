# What a certificate proves, and who has to trust it

The first release had one kind of ledger certificate. A replica's could claim a voter's index on the peer port, a co-located executor ran
as the voter's user, and the guide told browsers to trust an authority that could sign for any website.

## Role and index

| Option | Result |
|---|---|
| The host name alone, compared with `peers[index]` | Rejected: an executor or a replica may share a voter's host. |
| A private X.509 extension, or a URI | Rejected: rustls exposes neither, so every node would need a certificate parser. |
| A second DNS name under `.invalid` | Chosen. rustls checks it with `verify_server_name`, and `openssl x509` shows it. |

The same name solved the next problem. A client port has two kinds of users: browsers, which need a public certificate, and nodes, which must
not depend on one, because its expiry or a wrong wall clock would end every lease. The first idea was an ALPN marker for nodes. But a node that
asks for the voter's identity as its server name already gets the private certificate, since no public one can have that name.

A public certificate that cannot be loaded is logged and skipped, also at the start. Refusing to start would let a failed renewal and a
restart take a voter down, and an ACME client could not create the first pair for a user that does not exist yet.

## Name constraints

| Permitted names | Problem |
|---|---|
| Exactly the hosts | Each new executor host needs a new `ca.pem` in every running client. The guide adds one under load. |
| Each host's parent domain | `example.com` would permit `com`, and `game.github.io` all of `github.io`. |
| The parent, unless it is a public suffix | Chosen, with the `psl` crate. |

Two traps: a certificate with only DNS constraints leaves IP addresses free, so they are excluded explicitly; and a host named `app` would permit
the top-level domain.

`ca.pem` is now derived from the key and the host list. A released deployment keeps its key, so clients with the old file still connect, and
nobody has to rotate. `init` compares trust anchors and not bytes, because an ECDSA signature differs each time.
