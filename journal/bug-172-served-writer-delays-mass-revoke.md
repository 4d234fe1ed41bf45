# Bug 172: one served writer delayed a mass revoke on a strict budget

- **Found by** a review of the automatic revoke, by reading.
- **Symptom.** With one delegation per write and 100 writes a second, 800 matches whose writers were cut off stayed locked for 21.5 s. Without one other match that the same owner still reached, they ended after 9.8 s.
- **Cause.** The executor can revoke all delegations of an owner for one write, but only if it serves none. Otherwise it sent lists, which cost a write per delegation, and the last deadline started only once they had all been included.
- **Attempt, undone.** Charging an executor's list as one delegation gave 9.9 s. But that changes the budget's formula, which is a fixed rule of the design, and `bench`'s audit had to follow.
- **Rejected.** To revoke the served match too could revert a healthy match.
- **Left to try.** A form that names the owner's delegations to *keep* costs a write for each served one, so the executor could send the shorter list. If both lists are long, the budget itself is too small for 15 s.
- **Test.** The case `known/one-served-writer-delays-mass-revoke`, an expected failure.
