# DA1: in a fleet, the old owner's token opened the mail of a name's new owner

**Fixed.** Rank 2.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** As CN8.
- **Cause:** Only a lone pair knew when an account had got its name.
- **Fix:** The directory's record has that time, if another has had the name.
- **Cost:** A command of 1.1.0 that rewrites the record drops it.
- **Test:** `TestATokenFromBeforeANamesNewOwnerOpensNothing` for the rule, and only the finder's script for the fleet.
