# F14: adding `smith@x` took all mail of the account `smith+jones@x`

**Partly fixed.**

- **Showed:** From then on it went to the new account.
- **Cause:** The whole address was tried only if the part before the `+` failed.
- **Fix:** A whole address comes first if it is known as a name or an alias: here, on the peer, as a missing line, at the router, or on another pair.
- **Cost:** In a fleet, each recipient with a `+detail` is one read of the directory, of at most a second.
- **Test:** `TestBugF14...`, `TestBugN5AnotherPairsAddressComesBeforeADetail`.
- **Left:** An address that no command gave is still filed as a detail by a side that has had no word of it: one that is written into the other side's file while they are apart (`TestBugF14AnAddressThatWasWrittenInWhileApart...`), a database's before the next listing, or another pair's if mail reaches the wrong pair with the directory away. No cure can exist on the side that takes it: there `first+last@` looks just like `first+Lists@`, which it must take in an outage.
- **Attack:** The cure is on the giving side: a lone pair's `add`, `rename` and `restore` refuse a name with a `+` while the peer can't hear of it. A side that had just started took such an address for a detail, and now gives its peer up to 1 s. A directory that hung cost each `+detail` recipient a second, for the 40 s until its connection was given up; now only the first waits.
