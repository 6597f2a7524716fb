# EE4: a pair that is broken into can have another's account put on hold

**Partly fixed.** Rank 3. DF7's fix brought it.

- **Found by:** an independent reading of that fix against SECURITY.md.
- **Showed:** a pair writes an objection that gives its own account the id of another pair's. The follower then puts both on hold. It gains no mail and no login.
- **Cause:** `RecallOwners` believed any objection.
- **Fix:** none counts in a directory that has never been restored.
- **Tried:** no objection touches another pair's account. But after a restore, a renamed owner is added anew on any pair, so the honest case was never settled.
- **Left:** after a restore it works as before. DF7 was worse, as it needed no break-in, and gave mail away. SECURITY.md says so.
- **Test:** `TestNoObjectionCountsBeforeARestore`, whose second half shows what is left.
