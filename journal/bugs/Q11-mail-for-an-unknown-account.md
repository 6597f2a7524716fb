# Q11: a replaced machine's mail for an account that only it knew was hidden in silence

**Partly fixed.**

- **Showed:** an account was added on b while the sides were apart, and took mail. Then b's machine was replaced. The old one handed that mail over, and said to switch it off. No account had it, new mail for the name bounced, and status said OK.
- **Cause:** a replaced machine hands over mail, but not the account file or its history.
- **Fix:** a key for which a late disk or a replaced machine brings mail, and which neither side knows, counts as an account whose line is missing. Status names it, its mail is deferred, and `account add` gives it that mail.
- **Cost:** none.
- **Test:** `TestBugQ11...` (`cmd/twinbox`).
- **Left:** if the name has another owner on the pair, the key is only logged as an error, for `export --key`. A later owner of the name may be given that key, and so that mail. The test is expected to fail.
  To record the key as removed would cure that. It was not built: a machine that is then reinstated would have its live account removed, and its mail bounced.
- **Limits:** the machine's other commands, such as a new password, are lost with it, as any change is that only one disk had.
