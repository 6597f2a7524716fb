# EE4: a pair that is broken into can have another's account put on hold

**Fixed.** Rank 3. DF7's fix brought it.

- **Found by:** an independent reading of that fix against SECURITY.md.
- **Showed:** a pair writes an objection that gives its own account the id of another pair's. The follower then puts both on hold. It gains no mail and no login.
- **Cause:** `RecallOwners` believed any objection.
- **The same kind:** a pair could say that it had brought a key with that id in it. That needed no restore.
- **Fix:** an objection changes only the objector's own accounts. If another pair's has the id, it waits, and the follower's log says so. One that is met before any restore is deleted.
  A brought key doesn't get an id that an account has. SECURITY.md has its promise back.
- **Tried before:** the first of these alone. A renamed owner was then added anew on any pair, so the honest case was never settled. [EC6](EC6-a-rename-cannot-be-redone-after-a-restore.md)'s fix no longer adds that double.
- **Cost:** if a command has added a double on another pair, the account stays withheld until that is moved to its pair, or removed.
- **Test:** `TestNoPairHasAnothersAccountPutOnHold`, `TestAnObjectionFromBeforeARestoreNeverCounts`. They replace `TestNoObjectionCountsBeforeARestore`, whose second half expected the bug.
