# Bug 460: a frozen sink blocked the other one without a limit

- **Found by** the independent test of history. The second sink waited for over 600 s.
- **Cause.** The idle timeout does not run within `COPY`, or between the messages of the extended protocol. `statement_timeout` does not interrupt a read either. Creating the tables had no timeout, and a load had one of 600 s.
- **Fix.** `Session` sends each request as one message of the simple protocol, so the server is always either idle, for at most 10 s, or executing, for at most 25 s. A load that waits for an archive sends a statement every 2 s. It gives up after the client's timeout if another session waits for it.
- **Cost.** A load uses `INSERT` instead of `COPY`: 169,000 to 187,000 records/s instead of 285,000 to 322,000 (300,000 records of 64 bytes, three runs each, a development build against the release, at a load average near 50). Values travel as Base64, so an update is a third larger, and a load a third smaller. The server logs a rejected statement with its rows, so that retry waits 10 s. A frozen sink of 0.2.0 still blocks the others.
- **Test.** `history/frozen-connection-stops-sinks` freezes each message. Also `history/paused-sink-blocks-other-sink` and `history/sink-without-archive-blocks-other-sink`.
