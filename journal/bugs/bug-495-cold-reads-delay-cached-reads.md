# Bug 495 (open): a read of over 80 keys waits for other large reads of the disk

- **Found by** the independent test of the fix of bug 421, which causes it. That fix stays, because its bug exhausted a node's memory.
- **Cause.** A read reserves 64 KiB per key, so two reads of 1,024 keys hold the whole budget of large answers while they wait for the disk. With disk reads of 3 ms, a cached read of 100 keys took 2.2 to 4.8 s instead of 0.01 s.
- **Test.** `limits/cold-reads-delay-cached-reads`, an expected failure.
