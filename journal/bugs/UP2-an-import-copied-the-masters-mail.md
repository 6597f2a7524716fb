# UP2: through nginx, `import imap --master` gave every account the master's mail

**Fixed.**

- **Found by:** an independent test of imports.
- **Showed:** each account got the master user's folders and none of its own, with exit code 0.
- **Cause:** nginx drops the authorization identity, and IMAP never says whose mailbox is open.
- **Fix:** before any account is read, the source must show that the name matters: it refuses the master's own login or a made-up account, or shows an inbox of another UIDVALIDITY for one. An error proves nothing, and fails the account. The made-up name alone was not enough: a static userdb accepts any, and makes a mailbox for it. So it is tried last.
- **Cost:** one more login for each run, which usually fails, and which Dovecot delays by two seconds.
- **Test:** `TestAnImportRefusesASourceThatShowsOneMailboxForAllAccounts`.
