# MR5: a stopped side's command acted on its peer, and didn't say so

**Fixed.**

- **Found by:** an independent test of [OP10](OP10-a-command-reached-only-one-side.md)'s fix.
- **Showed:** in a partition, `acl remove` on a stopped side exited with 0 in silence. Once that side had started, the guest read there.
- **Cause:** the peer acts for a side that doesn't answer, as it is meant to, but only a side that answered was named.
- **Fix:** every such command now says that its own side doesn't answer. A lone pair's `acl` adds which side has the change, and when to repeat it.
- **Test:** `TestWhileTheSidesAreApartACommandActsWhereItIsRun`.
