# CN13: with `login_by_bind`, a linked side that had lost LDAP took a password that was changed

**Fixed.** Rank 1.

- **Found by:** an independent test of logins and connectors.
- **Showed:** Ten listings after side a had seen the change, the old password logged in on b, and its session went on.
- **Cause:** The password's date was left out of all digests, for the sake of a peer with 1.1.0. So the files counted as the same.
- **Fix:** It counts in the bucket's digest, which causes no warning, and the peer's line is kept if its date differs.
- **Cost:** Beside 1.1.0, each change has the sides exchange all such lines.
- **Test:** `TestThePeersLaterListingEndsOnlyTheSessionsThatItsLineEnds`.
