# K76: restoring the second side undid a rollback

**Fixed.**

- **Found by:** [the attack on the off-site copy](../checks/attack-off-site.md). It was never released.
- **Showed:** an INBOX was emptied. Side a was restored with `--at` from before that, served alone, and was followed. When the second machine came, `restore server` there took b's last copy, and the link emptied the live INBOX again. The same happened if both were restored after a further fire.
- **Cause:** each side's last point was taken by itself, though the two were from different histories.
- **Fix:** a point's header has the pair's first UIDVALIDITY, which changes whenever the pair goes on without a sound disk. If a side's differs from the newest point's, only the account files are written, from the peer's copy, and the command says to start that side empty. A side with no copy at all now gets the accounts too: it used to be refilled, and let nobody log in.
- **What that left:** an `--at` within the abandoned time was obeyed, and the refusal even offered one. An independent test emptied the INBOX again that way. `Copy.CheckHistory` now asks the running peer for its first UIDVALIDITY. If that doesn't answer, it looks whether the target's latest history is the peer's alone. Either refuses, unless `--both-sides` is given. It writes no account files, as those could erase an account again.
- **Left:** if the peer's admin port can't be reached, a rollback is not seen that has not been followed, or that has had both sides.
- **Test:** `TestASidesCopyFromBeforeARollbackDeletesNothingAgain`, `TestASideIsNotRestoredToATimeThatItsPeerHasAbandoned`.
