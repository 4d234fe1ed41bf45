# Bug 493: a local cluster could take a port that browsers block

- **Found by** CI, in which Chromium refused the dashboard at port 3659 with `ERR_UNSAFE_PORT`.
- **Cause.** A free range was drawn from 2,000 to 16,383, which has 16 such ports.
- **Fix.** A range of up to 1,000 ports avoids them.
- **Test.** `chooses_no_port_that_browsers_block`.
