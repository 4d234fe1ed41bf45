# Bug 267: repeating a failed `init --rotate-authority` took a second step

- **Found by** the independent test of the operator's tools, as a lead.
- **Symptom.** Step 1 failed at a write, and the repetition printed step 2. Nodes that lack step 1 do not trust the certificates of step 2.
- **Cause.** The authorities' directories change before the files are generated, and nothing recorded whether that had finished.
- **Fix.** `authority/unfinished-step` has the step's number until the files are generated. If the directories show that step, the command generates the files and takes no other.
- **Test.** The case `access/repeated-rotation-skips-step`.
