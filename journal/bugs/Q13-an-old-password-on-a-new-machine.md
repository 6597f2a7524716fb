# Q13: a new machine kept a renamed account's old password

**Fixed.**

- **Found by:** whoever made [the attack on the operator's procedures](../checks/attack-operator.md).
- **Showed:** an account had once been renamed. Its password was changed after the account file had been copied for a new machine. That machine went on taking the old password, and refused the new one. Status warned that the files differ.
- **Cause:** with no history, the line was looked for under the account's first name.
- **Fix:** it is looked for under its present name too.
- **Cost:** none.
- **Test:** `TestANewMachineTakesARenamedAccountsNewPassword` (`roster`).
