# Bug 307: a public certificate locks out clients that connect by address

**Cause.** A client that dials an IP address sends no server name, and always got the public certificate.

**Fix.** If the node's own host is an IP address, that address stands in for the missing name. The socket's local address would be wrong behind NAT, and always serving the deployment's certificate would break public certificates that name an address.

**Tests.** `connections/public-certificate-locks-out-clients-by-address`, and `serves_and_reloads_the_operators_certificates_on_every_client_port`.
