# B24: mail to an alias let a script hide a public folder

**Fixed.**

- **Found by:** an independent check of the front ends, by reading.
- **Showed:** with `public = "public@%d"` and an alias in another domain, `fileinto :create "Public/News"` made a folder of the user's own, which hid the public one from them for good.
- **Cause:** the filter asked whose name that is for the address that the mail came to, and not for the account.
- **Fix:** it asks for the account's present name. The mail goes to INBOX, as that to the account's own address does.
- **Cost:** none. A folder that was made that way stays the user's.
- **Test:** `TestMailToAnAliasCreatesNoFolderInAPublicName` (`test/sieve`).
