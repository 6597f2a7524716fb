# PV7: while etcd is away, mail to the other form of an international domain gets 451

**Open.** Rank 3. No fix has been tried.

- **You see:** Mail for an international domain gets 451.
- **When:** etcd is away, and the sender writes `xn--` where the account has Unicode, or the reverse.
- **What to do:** Bring etcd back. Nothing bounces.
- **Found by:** an independent test of the fixes to restores, accounts and connectors.
- **Cause:** `Accounts.Lookup` (accounts/auth/address.go) tries the other form only after `ErrUnknown`, and without etcd the first form is `ErrBusy`. By reading, a lone pair that is apart, or whose database is away, does the same.
- **A lead:** after `ErrBusy`, take the other form if the copy has it, with a rule that the two forms can't be two accounts.
- **Test:** its script in test/known, which is expected to fail.
