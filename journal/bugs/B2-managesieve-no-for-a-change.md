# B2: ManageSieve said NO to a change that was made

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** with a store that had activated a script and then could not confirm it, SETACTIVE got `NO (TRYLATER)`. The user believes that the old filters still run.
- **Cause:** `ErrUnconfirmed` wraps `ErrUnavailable`, and only IMAP told them apart.
- **Fix:** it gets `BYE (TRYLATER)`, as other changes of unknown fate do.
- **Cost:** none.
- **Test:** `TestAChangeOfScriptsThatWasMadeNeverGetsNo` (`manage`), with a stand-in for the store.
- **Attack:** its other errors after a change were read, and all get BYE.
