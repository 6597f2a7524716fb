# RB10: after going back to Dovecot, mail for aliases and for names with capitals bounces

**Fixed.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** D33, and go-back.md, which says to give Dovecot the account file, and lists what it lacks.
- **How it shows:** One line is `Ann@example.test`, and another has `aliases=info@example.test`. Both take mail here. `export --all` exits with 0, and names neither.
  With that file as its passdb and userdb, Dovecot answers 550 for both addresses, and Ann can't log in. Names with `+` or `'` get no login either.
- **Cause:** Dovecot knows no `aliases=`. It puts a name in small letters, and then looks for just that in the file. By default it also refuses some characters. The page says none of this.
- **1.1.0:** has it too.
- **Fix:** a lone pair's `export --all` names such accounts and aliases, and step 3 says what to change. A fleet has no account file to hand over.
- **Rejected:** exiting with 1. The export is whole, and may not be meant for Dovecot.
- **Test:** `TestAnExportNamesTheAddressesThatDovecotWouldBounce`.
