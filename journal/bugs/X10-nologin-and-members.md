# X10: `nologin` did not keep members out of a shared mailbox

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** Members went on opening a mailbox that had `nologin`, or that its database had disabled.
- **Cause:** Only the record whose password was given was looked at, and one field stood for both `nologin` and a locked password.
- **Fix:** They are two fields now. `nologin`, `disabled` and a line that can't be read keep members out, and end their sessions. A password of `!` does not.
- **Cost:** A site that used `nologin` to mean "members only" must use `!` instead. A mailbox with `!` that a fleet imported before this fix counts as `nologin` until `account passwd --enable`.
- **Test:** Two tests marked `Bug X10` in internal/accounts/auth.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
