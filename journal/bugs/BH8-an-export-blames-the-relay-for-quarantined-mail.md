# BH8: an export says that mail in quarantine waits for the relay

**Open.** Rank 3. Found by an independent test of exports.

- **Promise:** D63: a command says which part has failed.
- **Shows:** an account has a message in quarantine. `export` exits with 1, and says that it is "waiting for the relay, or to be moved to another account", and to "export again once that mail has left". It never leaves by itself.
- **Cause:** `PackShown` in merge/parcel.go counts `Ledger.Handoffs` as in transit, and quarantined messages are among those.
- **In 1.1.0:** no. The message came with the fix for LM11.
- **Idea:** count them apart, and name `twinbox quarantine`.
