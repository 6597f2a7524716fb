# K7: a side that was apart answered 550 for an account that existed

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Mail for an account that was added on the other side during a partition bounced.
- **Cause:** Having no link counted as having heard the peer.
- **Fix:** A name is unknown to LMTP only if the peer has just answered, or after `declare-gone` or `resume`. Logins are refused as before, and the database is still asked, so its new accounts work apart.
- **Cost:** Availability: while a lone pair's sides are apart, misaddressed mail and mail for removed accounts gets 451, and waits in the MTA's queue.
- **Test:** the tests marked `Bug K7`. `TestANameThatOnlyThePeerKnowsIsNeverBounced` asserted that 550: it now wants 451 apart, and 550 once linked.
- **Attack:** Held. Its sibling for names with a `+` is under [F14](F14-plus-in-a-name.md).
