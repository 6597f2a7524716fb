# LG10: `loss acknowledge` destroyed mail whose bodies a stand-in had

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** 20 messages were listed as lost, and deleted. Their bodies were read a moment later.
- **Cause:** it asked the peer, and not the stand-ins.
- **Fix:** it asks [the guard](../unread-changes.md). `loss` names the unread stand-in, and neither it nor `verify` exits with 0 meanwhile.
- **Test:** `TestNobodyRetiresOrGivesMailUpWhileAStandInIsUnread`.
