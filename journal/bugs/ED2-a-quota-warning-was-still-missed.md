# ED2: a quota warning was still missed on a linked pair

**Fixed.**

- **Found by:** an independent test of the fix for AC17. 1.1.0 has it too.
- **Showed:** both sides took 15 messages for each of 20 users, and up to 3 got no warning, in three runs of five.
- **Cause:** the peer's message passed the level between two of ours. Our second noted that level as needing no warning.
- **Fix:** only the level at which a burst began, or one that it has warned of, needs none. The script then held in four runs of four.
- **Cost:** both sides send the warning more often, and the store keeps one.
- **Test:** `TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf`. [AC17's memo](AC17-no-quota-warning-when-both-sides-took-mail.md) has since replaced this fix.
