# K70: a restore replaced the link to the account file

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** on machines set up as the manual says, `restore server --at` asked for `/var/lib/twinbox/passwd` to be moved aside, and then wrote the accounts into `/etc/twinbox`. The server may not write there, so no later change of an account reached the peer.
- **Cause:** `RealPath` took a link whose file was missing for a file.
- **Fix:** it follows such a link too, for every caller.
- **Test:** `TestAnAccountFileThatWasMovedAsideIsRestoredBehindItsLink`.
