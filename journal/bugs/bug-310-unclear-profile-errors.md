# Bug 310: errors in profiles and host lists do not name their cause

**Cause.** A TLS alert was read as a frame's length. The TypeScript SDK passed on the parser's error without the path, and had one message for three keys. Regions were compared with their spaces.

**Fix.** A header that is above the limit and begins a TLS record names TLS. Each error of a profile names the file and the key. Regions are trimmed, rather than refused, so that existing files still load. The TypeScript SDK still needs `http`, and says so: it reaches ledger nodes by WebSocket, which only their HTTP port serves.

**Tests.** `names_tls_if_the_peer_sends_an_alert_or_a_handshake`, `removes_the_spaces_around_a_region`, and `setup.test.js`.
