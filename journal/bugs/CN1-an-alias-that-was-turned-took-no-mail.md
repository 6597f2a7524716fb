# CN1: an alias that was turned to a shared mailbox took no mail for 7 days

**Fixed.** Rank 1.

- **Found by:** an independent test of logins and connectors.
- **Showed:** In SQL, an alias of Ann's was turned to a shared mailbox, or to another alias. Both sides answered 451 from then on, and status said OK.
- **Cause:** A listing hung only direct aliases on lines. So this one stayed on Ann's as lost, and the table was never asked.
- **Fix:** `Reconcile` follows every alias to its end, and writes it into that account's line as `indirect_aliases`, in a lone pair and in a fleet. From there on it is an alias like any other.
- **Weighed:** To ask the table about a lost alias cures neither CN2 nor CN3. A file of its own for such aliases would leave out a fleet, whose servers and routers make no listings.
  AC3 had turned the line down, as a listing couldn't tell its aliases from the operator's. A field of their own settles that.
- **Cost:** The server now changes that one field in lines that a command has added. A change to such an alias counts at the next listing, and no longer at once. The field is left out of a line's digest, so a peer with 1.1.0 causes no warning.
- **Test:** `TestAListingFollowsAliasesToTheirEnds`, `TestAnIndirectAliasIsKeptLikeAnyOther`.
