# LF2: a cut in a restored pair's rebuild gave the old owner's mail to a name's new owner

**Fixed.** Rank 2.

- **Found by:** an independent test of 16c0294e.
- **Showed:** A pair was set up again from a backup and its first account file. The link broke while b was being rebuilt, and b gave the first owner's mailbox the new owner's id.
- **Cause:** `laterOwners` waited only while there was a link, and then looked in a store that lacked most accounts.
- **Fix:** On a disk that is old or unfilled and has no link, a listing that would take an account over fails, and is tried again.
- **Cost:** Such a side copies nothing from the database until it is linked or resumed. Status says so.
- **Test:** `TestADiskThatIsCutOffInItsRebuildKnowsOfNoLaterOwners`.
