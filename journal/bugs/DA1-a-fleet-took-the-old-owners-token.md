# DA1: in a fleet, the old owner's token opened the mail of a name's new owner

**Fixed.** Rank 2.

- **Found by:** an independent test of the fixes to accounts.
- **Showed:** As CN8.
- **Cause:** Only a lone pair knew when an account had got its name.
- **Fix:** The directory's record has that time, if another has had the name.
  1.1.0 drops it from each record that it writes, as in a move. So the bulletin, which that release leaves alone and every pair may read, repeats it for 30 days.
- **Weighed:** To take a missing time for that of the account's arrival. That shuts tokens without `iat` out for a day after each move, as DA3 did.
- **Cost:** A key and a lease in etcd for each name that changes hands.
- **Limits:** A name that a command of 1.1.0 gives out has no time. A server that starts with the directory away has only the record's.
- **Test:** `TestATokenFromBeforeANamesNewOwnerOpensNothing` for the rule, and `TestANamesDateOutlastsAMoveThatAnEarlierReleaseMakes`.
