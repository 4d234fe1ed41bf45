# Bug 365: unfinished bodies bypassed the limit of a proxy's client

- **Found by** an independent test with a proxy that streams bodies. One address held 100 connections at a limit of 5.
- **Cause.** A connection was assigned to its client only after the request's body had arrived.
- **Fix.** It is assigned after the headers.
- **Test.** The case `connections/unfinished-bodies-bypass-proxy-limit`.
