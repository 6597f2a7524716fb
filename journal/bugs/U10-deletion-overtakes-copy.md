# U10: a deletion overtook its own copy in a catch-up

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** old mail that was read, and later copied and expunged in an outage, was in no folder after that disk was lost in the catch-up.
- **Cause:** each line of the log travelled with its message as it is now, so the line for `\Seen` carried the tombstone.
- **Fix:** a tombstone crosses only at its own line (`DeletionAt`). The trial fix skipped an earlier move too, so the peer kept the message in a folder that was deleted next,
  and a cut then brought that folder back for good. Such a line now crosses as a `Passage`. [N6](N6-copies-of-copies.md) has the rest.
- **Cost:** new fields in a message's record and on the link. A flag change of a message that has been deleted since never crosses. Deletions that 101206c logged cross as they did.
- **Test:** the tests marked `Bug U10` (`stories`, `merge`).
- **Attack:** it held between the two sides; see N6. But a deletion that a replaced machine handed over could reach the host's peer ahead of its copy, with an earlier line about that message.
  If the host's disk was lost just then, only that machine had the mail. Each such deletion is now logged again behind the rest, which costs a line (`TestAnInheritedDeletion...`).
