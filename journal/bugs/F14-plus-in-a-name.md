# F14: adding `smith@x` took all mail of the account `smith+jones@x`

**Partly fixed.**

- **Showed:** From then on it went to the new account.
- **Cause:** The whole address was tried only if the part before the `+` failed.
- **Fix:** A whole address comes first if it is known as a name or an alias: here, on the peer, as a missing line, at the router, or on another pair.
- **Cost:** In a fleet, each recipient with a `+detail` is one read of the directory, of at most a second.
- **Test:** `TestBugF14...`, `TestBugN5AnotherPairsAddressComesBeforeADetail`.
- **Left:** A server that has had no word of the whole address files its mail as a detail: while it is apart from the peer that was given it, before the database's next listing, or if mail reaches the wrong pair with the directory away. Otherwise no `+detail` could be delivered in an outage. `TestBugF14AnAddressThatWasAddedWhileApartIsNotTakenForADetail` shows it.
