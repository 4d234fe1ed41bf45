# Bug 465: the sink refused certificates that `psql` accepts, and ignored its environment

- **Found by** an independent test of the sink, with the commands of PostgreSQL's manual.
- **Cause.** The verifier had the rules of the web. The sink also ignored `PGSSLMODE`, `PGSSLROOTCERT` and `~/.postgresql/root.crt`, so it verified less than `psql` with the same settings.
- **Fix.** It reads all three. It accepts a current certificate that is in the operator's file, or is of version 1 and signed by an authority in it. With only that file, the subject's name counts if there are no alternative names and no name constraints.
- **Remaining.** For a certificate of version 1 behind an intermediate authority, `sslrootcert` must include the intermediate. Such a certificate also needs TLS 1.3.
- **Test.** `history/sink-refuses-certificates-of-postgres-manual`, and `history/sink-verifies-other-than-psql`, which compares 36 verdicts with those of `psql`.
- **What failed.** The variables also applied to a Unix socket, and `PGSSLROOTCERT` alone required TLS of a local server (`history/tls-environment-stops-local-sink`).
