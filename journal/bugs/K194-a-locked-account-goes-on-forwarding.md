# K194: a locked account goes on forwarding and sharing

**Open.** Rank 2. No fix has been tried.

- **You see:** A thief still gets new mail after `account lock` and `account passwd`.
- **When:** The thief has set a forward, or shared a folder.
- **What to do:** Also check the account's script, `acl list` and app passwords.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** a lock stops only logins, and neither command says what else gives the account's mail away.
- **A lead:** at the least, have them name the account's forwards, guests and app passwords.
- **Test:** its script in test/known, which is expected to fail.
