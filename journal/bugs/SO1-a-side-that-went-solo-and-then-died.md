# SO1: a side that went solo, and died within that lease, costs a promotion that 1.2.0 spared

**Open.** It breaks the rule that warning the peer only about accounts in use must not cause one promotion more than 1.2.0 has.

- **You see:** Clients fetch new mail again after a failover.
- **When:** Their side died within 2 s of losing its peer, and had shown new mail.
- **What to do:** Nothing is lost.
- **Found by:** [the model](../who-uses-an-account.md#does-it-cause-more-promotions), and then a story that passes with 1.2.0.
- **Cause:** a side that [goes solo](../who-uses-an-account.md) answers at once, under its mark. If it then dies, its user fails over and sees the folder on the other side too, which is a split brain like any other.
  1.2.0 kept that client waiting until it was alone. It promotes the same mail if the side dies 2 s later.
- **Tried:** no cure was built, as none of these fits.
  - A solo side could show no new mail. But it has acknowledged that mail, and a change of flags needs the mark too.
  - The peer could keep its UIDs. But the client has seen those of both, and [would miss mail](../../ARCHITECTURE.md#a-partition).
  - No side goes solo if `Interests.Declare` isn't called. Then a third of all changes wait up to 2 s in every failure, to spare a promotion that takes two failures within 2 s.
- **Left:** the model also has single one-way cuts with one promotion more, and more with one fewer. Whole servers [didn't show that](../who-uses-an-account.md#counted-on-whole-servers) above their own noise.
- **Test:** `TestASideThatStopsWithinALeaseOfACutCostsNoUID` is expected to fail.
