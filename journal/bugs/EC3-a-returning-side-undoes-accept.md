# EC3: a side that was down in a restore of etcd undid `account accept --keep-mail`

**Fixed.** Rank 3. DF7's fix had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** When that side returned, both deferred the account's mail.
- **Cause:** It could not tell an id that the operator had accepted from one that the follower had given.
- **Fix:** The command notes in the record which id it has given up, and no side objects for that one.
- **Limit:** A removal, or a write by 1.1.0, drops that note. The command must then be repeated.
- **Test:** `TestASideThatMissedARestoreObjectsToNoAcceptedID`.
