# K209: after a broken catch-up, moved mail is in both accounts

**A limit.** By issue 92, as the message is in two different folders. Two copies in one folder would be a bug.
[The manual](../../docs/limits.md#6-folders-moves-and-names) describes it.

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** guests moved mail from shared folders to their own while the sides were apart. The link returned, and broke again in the catch-up. The other side then showed 100 of 1,000 messages in both accounts.
- **Cause:** each account crosses by itself, so a side can have the move's one half without the other, until the sides link.
- **Left:** [the manual](../../docs/shared-folders.md) also says that such a message may be listed in neither. The trial never saw that, and the issue doesn't cover it.
