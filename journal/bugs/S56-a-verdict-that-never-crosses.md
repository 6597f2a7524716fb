# S56: a large account's verdict began again on each link

**Partly fixed.** Rank 2. Outside a rebuild, a large account may never join over a link that keeps breaking (D17, D25). In test/known, `S56-a-large-join-begins-again-on-each-link.py` shows that: a catch-up of 324 KB has not ended after 18 links of 70 KB each.

- **You see:** A large account does not catch up.
- **When:** The link is narrow, and breaks before that account's UIDs have crossed.
- **What to do:** Repair or widen the link.
- **Found by:** the test of [S51](S51-a-snapshot-that-never-crosses.md), in 15 of 103 runs on a loaded machine.
- **Showed:** 16,384 messages, 16 KB/s and a reset every 10 s. All the facts had crossed after 17 s, and the account had not joined after 20 links.
- **Cause:** we had taken it that a rebuild through the log resumes. Only its facts did. The verdict has every entry, and took 5.5 s. If a reset fell in it,
  the new side sent all that it had stored back as its report, for 5.5 s more, and the verdict then began again. The two never fitted in one link.
- **Fix:** a side whose views were emptied has nothing in them but the sound side's entries. So it reports only the last of each folder, and the verdict goes on after that.
  A verdict is read in the order of modseqs, so what has changed meanwhile is still ahead. Vanished UIDs are all sent again, and the digests check the result as before.
- **Not chosen:** emptying the views on each link saves the report, but a verdict that is longer than a link would still never cross.
- **Left:** with a 50b7ed17 peer, and in a join that is no rebuild, a report and its verdict must still cross on one link.
- **Not traced:** smaller accounts fared no better. Eight, with 2,047 new messages on each side of each, caught up in 606 KB on one link. After 14 links of 150 KB they had not, and status showed their queues at full length in between. So that is not the script's control.
- **Test:** `TestARebuildsVerdictGoesOnWhereItBrokeOff`.
- **A cure for what is left** was [weighed later](../cures-that-cost-more.md), and not kept.
