# OP8: `twinbox quarantine` didn't know the removed account that status named

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** Status stayed at WARNING until the account was erased.
- **Cause:** The call took only live accounts.
- **Fix:** It takes any that has mail in quarantine, and `--key` chooses a name's earlier owner.
- **Test:** `TestAnAdmittedSnapshotOfAForgottenOutageShowsNoDeletedMail`.
