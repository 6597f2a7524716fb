# T13: in a fleet, `account passwd` lifted `nologin`

**Fixed.**

- **Found by:** an independent check of accounts and names.
- **Showed:** After a new password for a suspended account, its user and its members could log in again. The command said nothing, and a lone pair keeps `nologin`.
- **Cause:** A fleet had no other way to lift it, so the command did both.
- **Fix:** It refuses such an account, and lifts `nologin` only with `--enable`. It can't just store the password, as the shared mailboxes that the account is a member of would take that.
- **Cost:** A script that opened accounts with `account passwd` needs that flag.
- **Test:** `TestANewPasswordLiftsNoNologin` (`directory`).
