# Bug 353: the limit of a proxy's client stopped an EventSource

- **Found by** an independent test of the proxy.
- **Cause.** A layer of the router turned a temporary refusal into a stream, but the limit refuses before the router.
- **Fix.** The conversion wraps every step of a request.
- **Test.** The case `connections/proxy-limit-stops-event-source`.
