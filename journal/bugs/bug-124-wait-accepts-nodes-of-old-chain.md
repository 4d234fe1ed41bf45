# Bug 124: `manage wait` accepts the old chain's nodes, and so keeps a restored chain from starting

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** The guide's four commands run while ssh is refused (no key loaded). `kill` warns but exits 0, `install` fails, and `wait` succeeds against the old chain and creates started/NEW_CHAIN_ID. Once ssh works and the nodes are installed, all five voters count as having lost their data, and the chain does not start. Nothing is lost; by reading, another restore gets out of it.
- **Cause.** deployment/src/manage.sh:35 asks /readyz without checking the chain ID, and :38 then creates the markers.
- **Fix.** `wait` checks the node's chain ID before it creates the markers: in `/v1/parameters`, or in the header `leasehold-chain-id` of an executor's `/readyz`.
- **Test.** The case `backups/wait-accepts-nodes-of-old-chain`.
