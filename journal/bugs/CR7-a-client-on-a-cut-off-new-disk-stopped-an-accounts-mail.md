# CR7: a client on a new disk that was cut off stopped a large account's mail there

**Fixed.**

- **Found by:** an independent test of large rebuilds, on real processes.
- **Showed:** the link broke while an account of 500,000 messages still awaited bodies, and a client opened INBOX. Deliveries to it waited 7 to 10 s. They wait 0.1 s now (one run).
- **Cause:** `LookForRefill` looked for every body, and listed the missing ones, in one step.
- **Fix:** it lists none, stops at the first that is missing, and looks for 1,024 a step. The next step goes on from there.
- **Left:** by reading, the whole list is still made in one step if a copy-only link follows the break, or if the peer's disk turns out to be old.
- **Test:** `TestANewDiskThatIsCutOffLooksForALargeAccountsBodiesInSlices`.
