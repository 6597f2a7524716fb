# DF1: redoing a rename after a restore of etcd gave a user another's mail

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** an add, a rename and an add of the first name were redone in order. The first user then read the second one's mail.
- **Cause:** KN6's fix kept the key of a name's last owner for the first account that was added under it.
- **Fix:** it keeps a pair only for an account whose key is its name. Any other key follows again from the same commands.
- **Cost:** such an account must be added with `--pair`, or else its old pair's status names its mail.
- **Test:** `TestARenamedAccountsKeyIsNotKeptForItsLastName`.
