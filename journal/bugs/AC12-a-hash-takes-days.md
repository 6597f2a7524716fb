# AC12: one slow hash kept others from logging in

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** One login against a bcrypt cost of 31 held a place for hashing until a restart.
- **Cause:** A hash names its own cost, only PBKDF2's had a bound, and a hash that has begun can't be stopped.
- **Fix:** `auth/cost.go` bounds every scheme, by the parameters as the library has read them. `config check` and status name the account, which still takes mail.
- **Cost:** A password over [the limits](../../docs/configuration.md) must be set again. One at the limits still takes 1 GiB, or a core for some seconds.
- **Test:** `TestAHashMayCostOnlySoMuch`, `TestStatusNamesAHashThatCostsTooMuch`.
