# OP2: `--no-flag` with an impossible keyword expunged a whole folder

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** `--no-flag geprüft --purge` took the tagged messages too.
- **Cause:** a keyword's characters were defined in three places, and one differed.
- **Fix:** IMAP, Sieve and `twinbox mail` all use `mailbox.IsAtomChar`.
- **Cost:** none.
- **Test:** `TestAKeywordThatNoMessageCanHaveIsRefused`.
