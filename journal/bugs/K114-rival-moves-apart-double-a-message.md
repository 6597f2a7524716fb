# K114: rival moves apart double a message

**A limit.** By issue 92, as the message ends in two different folders. Two copies in one folder would be a bug.
[The manual](../../docs/limits.md#6-folders-moves-and-names) describes it.

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** while the sides were apart, two guests each moved one message of a shared folder to their own INBOX. Both got OK, and both kept it.
- **Cause:** neither side can know of the other's move, and each has to answer. To undo one later would take mail from a user who was told OK.
