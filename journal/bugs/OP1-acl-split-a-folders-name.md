# OP1: `acl set` and `acl remove` split a folder's name at its comma

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** `--folder 'Clients, public'` shared the private folder `Clients`, or revoked nothing, with exit code 0.
- **Cause:** the parser splits lists at commas unless a flag says otherwise.
- **Fix:** the `acl` commands take the name whole. For one account, each `--folder` that matches nothing is named, and the exit code is 1. A test lists the flags that may be split: addresses, ports, accounts and keys.
- **Cost:** `--folder A,B` must be written `--folder A --folder B`. The manual promised `--dry-run` for `acl`, and has been corrected: a 1.1.0 server would ignore that flag, and change the rights.
- **Test:** `TestRightsChangeInJustTheFoldersThatAreNamed`, `TestEveryFlagRefusesAnEmptyValueAndKeepsCommasInText`.
