# AC19: a token's session outlasted a new password

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** After `account passwd`, a session with an expired token read new mail.
- **Cause:** `Accounts.Holds` looked at no password for such a session.
- **Fix:** Its grant notes the stored password, and ends when that changes.
- **Cost:** Such clients log in again.
- **Test:** `TestANewPasswordEndsATokensSession`.
