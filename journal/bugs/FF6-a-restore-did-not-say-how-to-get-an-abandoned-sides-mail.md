# FF6: `restore account` did not say how to get an abandoned side's mail

**Fixed.** OY6's fix brought it.

- **Found by:** an independent test of that fix.
- **Showed:** off-site.md's step for such mail restored nothing.
- **Cause:** it needs `--at` since that fix, and neither the command nor the manual said so.
- **Fix:** both do, and the command gives the time.
- **Test:** `TestAnAccountGetsNoMailFromACopyThatARestoreHasAbandoned`.
