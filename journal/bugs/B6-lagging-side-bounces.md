# B6: a side that lagged bounced mail for an account that had room

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** with `quota.reply = 552`, the owner emptied INBOX on one side while the link was slow. Mail to the other side then got 552, at RCPT too (D24).
- **Cause:** "caught up" is about the backlog with which a link began. It stays true however far a side lags later.
- **Fix:** before a 552 the side learns the peer's changes, and tries again. If that takes over 2 s it says 452.
- **Cost:** with 552, a refusal takes up to a round trip more, or 2 s on a side that lags, and runs the scripts twice.
- **Test:** the tests marked `Bug B6` (`stories`).
- **Attack:** mail still bounced just after the owner had made room by a MOVE to another account, as its handoff counts until both disks have it there. So it did beside a large COPY that was only staged.
  The relay's queue was also read apart from the refusal. The refusal itself now says whether mail in transit takes room, and then it is 452.
