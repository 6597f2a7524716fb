# AC2: once the query had no ids, a name's next owner opened the last one's mail

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** A row was deleted, and made again with another password. The hold lifted by itself.
- **Cause:** The last password was noted only for an account that had never had an id, and ids were compared only if the row had one. Here neither guard applied.
- **Fix:** Every hold notes the password, and `Record.Recognises` goes by it unless both the account and the row have an id. A hold from 1.1.0 that has an id and no password waits for `account accept`. `config check` notes ids that are no longer given.
- **Cost:** None.
- **Test:** `TestWhoseAccountARowIs`.
