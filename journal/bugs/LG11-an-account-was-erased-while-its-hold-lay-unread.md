# LG11: an account was erased while its legal hold lay in a stand-in

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a removed account fell due beside a stand-in that was known to be unread.
- **Cause:** `Keeper.Pass` went by `CaughtUp`, for which a stand-in that is away doesn't count.
- **Fix:** it asks [the guard](../unread-changes.md).
- **Test:** `TestNoRemovedAccountFallsDueWhileAStandInIsUnread`.
