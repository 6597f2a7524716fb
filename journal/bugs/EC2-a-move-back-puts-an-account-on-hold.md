# EC2: after a restore of etcd, a plain move back put an account on hold

**Fixed.** Rank 3. DF7's fix had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** The account had got a new id on the other pair, with `account accept --keep-mail`.
- **Cause:** Its first pair still expected the id with which it had left.
- **Fix:** As EC3's.
- **Test:** `TestASideThatMissedARestoreObjectsToNoAcceptedID`.
