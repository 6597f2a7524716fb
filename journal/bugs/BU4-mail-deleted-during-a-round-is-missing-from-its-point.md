# BU4: an off-site point lacks the mail that is deleted before its round has fetched the bodies

**Fixed.**

- **Found by:** an independent check of backups and upgrades, on real processes.
- **Showed:** with `keep_deleted = "0s"` and a slow bucket, a message that was in INBOX at a point's time had no body in any point. Status was OK throughout. That breaks D53.
- **Cause:** a round fixes its records first, and fetches their bodies when its turn comes. Nothing kept those from collection meanwhile.
- **Fix:** the round has the side reserve the bodies that it needs, for 6 s at a time. So a follower that hangs holds up nothing for longer.
  To write no point in that case was the other way. With steady deletions and a slow bucket, it would never write one.
- **Cost:** one more call in each round that has new mail. That mail's room comes back up to 6 s later.
- **Left:** nothing is reserved while an erasure scours the side, after a round's first ten minutes, or while a base's records are being sent. A restore names what such a point lacks, and exits with 1.
- **Test:** `TestAPointHasMailThatIsDeletedBeforeItsRoundFetchesIt`.
