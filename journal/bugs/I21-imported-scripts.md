# I21: imported Sieve rules stopped working, with exit 0

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** A rule for `INBOX.Bills` filed in INBOX. A script that needed `enotify` forwarded nothing, skipped the `after` script, and status said OK. Rules on `Delivered-To` never matched.
- **Cause:** Scripts were copied as text, one that didn't compile was only a note, and any failure ended the chain of scripts. Dovecot adds that field to the stored message.
- **Fix:** [Scripts are rewritten and checked](../odd-sources.md#scripts). Only scripts see `Delivered-To`: to store it would give each recipient a body of their own.
- **Test:** test/sieve/broken_test.go, `TestAnImportedScriptFollowsItsFolders`, `TestScriptsSeeDeliveredToAsDovecotWritesIt`.
