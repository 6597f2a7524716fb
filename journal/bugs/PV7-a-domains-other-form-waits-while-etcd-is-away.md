# PV7: while etcd is away, mail to the other form of an international domain gets 451

**Fixed.**

- **Found by:** an independent test of the fixes to restores, accounts and connectors.
- **Showed:** with etcd away, mail to `ann@xn--bcher-kva.test` got 451, though the account is `ann@bücher.test`.
- **Cause:** `Accounts.Lookup` tried the other form only after `ErrUnknown`, and without etcd no name is unknown.
- **Fix:** in doubt it tries the other form too, unless the copy knows of the first, as an account that is on hold, elsewhere or removed. Only a success counts, so nothing bounces.
- **Left:** if a file or a database has given the two forms to two people on different pairs, a server that lacks etcd can't know of the other. A router does, and never sends it that mail.
- **Test:** `TestBothFormsOfADomainTakeMailWhileNoNameIsUnknown`.
