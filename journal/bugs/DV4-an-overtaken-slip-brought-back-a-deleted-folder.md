# DV4: a slip that later lines had overtaken brought back a deleted folder

**Fixed.**

- **Found by:** an independent reading of the deliveries' rules, shown on real processes.
- **Showed:** DV3's steps, with a DELETE in place of the grant.
- **Cause:** [DV3's](DV3-an-overtaken-slip-showed-private-mail-to-a-guest.md).
- **Fix:** DV3's.
- **Test:** `TestASlipIsFiledWhereTheLinesThatOvertookItLeftItsMail`.
