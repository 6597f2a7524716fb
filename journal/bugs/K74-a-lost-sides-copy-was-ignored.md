# K74: `restore account` ignored the copy of a side that had been lost

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** side b took mail alone, and died. From five minutes later on, `restore account` said `0 messages restored` and exited with 0, though the copy had that mail.
- **Cause:** the other side's last point counted only if it was recent.
- **Fix:** while the newest point is of a side that was not in step, the other side's counts too, unless that is old and was in step. The command names both.
- **Left:** once the side has been rebuilt, it takes `--at`.
- **Test:** `TestMailThatOnlyALostSideHadComesBack`.
