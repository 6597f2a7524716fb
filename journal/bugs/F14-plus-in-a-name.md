# F14: adding `smith@x` took all mail of the account `smith+jones@x`

**Fixed.** A hand edit on one side is [a limit](../../docs/promises.md).

- **Found by:** the review of 101206c.
- **Showed:** From then on it went to the new account.
- **Cause:** The whole address was tried only if the part before the `+` failed.
- **Fix:** A whole address comes first if it is known as a name or an alias: here, on the peer, as a missing line, at the router, or on another pair.
- **Cost:** In a fleet, each recipient with a `+detail` is one read of the directory, of at most a second.
- **Test:** the tests marked `Bug F14`, `TestAnotherPairsAddressComesBeforeADetail`.
- **Limit:** An address that no command gave is still filed as a detail by a side that has had no word of it: one that is written into the other side's file while they are apart (`TestAnAddressWrittenInOnOneSideIsADetail...`), or another pair's if mail reaches the wrong pair with the directory away.
- **Tried:** A side that is apart deferred every `+detail`. That passed the open test, and failed two others: it stops all tagged mail of known users for the whole outage, which D28 and the promise that either side takes mail forbid.
  Nothing in between can work. Side b's disk, files and messages are the same whether or not a's file was edited, so its answer is too. Holding the new line on side a changes nothing on b.
  So a lone side now remembers what it took for details while apart, up to 10,000 addresses and until it restarts, and logs an error for each that its peer turns out to have.
  Two more were weighed, and not built. To defer only a detail that names no folder stops most tagged mail as before, and still fails if smith has a folder `jones`.
  To move such mail at the meeting comes after smith may have read it, and to hide it until then is to withhold all tagged mail for the outage. Side b must give one answer in two cases that need different ones, so no cure is possible while both promises stand.
- **Attack:** The cure is on the giving side: a lone pair's `add`, `rename` and `restore` refuse a name with a `+` while the peer can't hear of it. A side that had just started took such an address for a detail, and now gives its peer up to 1 s. A directory that hung cost each `+detail` recipient a second, for the 40 s until its connection was given up; now only the first waits.
- **Second attack:** Two more ways to the wrong person, both fixed. For up to 250 ms after its line had gone missing, an address was neither in the file nor in doubt. And one that a database listed, but that waited for `account rename` or `accept`, was taken for a detail for all that time, in a lone pair and in a fleet.
- **A database's new row:** an independent test of the known limits sent a welcome message before the next listing, and it went to Smith. `DB.Claims` now asks the database about each address with a `+` that the copy lacks, in a lone pair and in a fleet.
  That costs up to three queries. A question that fails defers the mail, unless a probe finds the database away: the last listing then stands, for the reason above. The test is `TestANewRowWithAPlusGetsItsFirstMail`.
  Since 1.3.0 [an address that the database has never denied waits for it](../plus-addresses.md).
