# K291: a lock of the form `{SSHA}!...` stopped neither tokens nor app passwords

**Fixed.**

- **Found by:** a trial of the journal's leads on real processes, with OpenLDAP.
- **Showed:** the user's own password failed, and status said that the account "can't log in". Its app password logged in on both sides.
- **Cause:** only a leading `!` was a lock. After a scheme it was a damaged hash, which only the password's own check met.
- **Fix:** `Record.shutOut`, which every kind of login and every open session passes, counts any hash that no password can match. So the form of a directory's lock doesn't matter, and status is true.
- **Worse, and found by the fix's test:** the library reads a crypt string from its first `$`. So `{ARGON2ID}!$argon2id$...` was no damaged hash at all, and passed for the password's own. `parseHash` refuses anything before that `$`.
- **Cost:** an account that only uses tokens, and has a placeholder such as `{SSHA}x`, is locked. It needs no password, or `*`. So is one whose hash is too costly to check: that test reported it as PV5, and it stays, as status says of it that it can't log in.
- **Test:** `TestASpoiltHashLetsNoAppPasswordIn`.
