# Bug 168: `backup` failed on a slow or lossy link

- **Found by** the independent review of the fixes, on a link that dropped bursts of packets.
- **Symptom.** At 64 kbit/s it failed with "no answer within 30s". After 20 s without traffic, the connection had ended inside a frame.
- **Cause.** The command allowed 30 s for each chunk of 256 KiB, and the node ended a connection that accepted nothing for 10 s, which TCP's backoff exceeds.
- **Fix.** The command fails only after 30 s without a byte, and the node waits 60 s during a backup.
- **Tests.** The case `backups/backup-fails-on-slow-link`.
