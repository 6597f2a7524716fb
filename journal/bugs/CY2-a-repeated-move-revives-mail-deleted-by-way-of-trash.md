# CY2: the same MOVE on both sides revives mail that was then deleted by way of Trash

**Open.** Rank 2. Found by an independent test of the core and the clients. 1.1.0 has it too.

- **Shows:** side a moves a message to Work, and dies before that crosses. A client makes the same MOVE on b. Its user then moves the message to Trash, and expunges it. When a returns, the message is back in Work.
- **Cause:** `escapes` compares the unheard move's folder only with the tombstone's, which is Trash. A tombstone doesn't say where else its side had the message.
- **Not tried:** the record would have to list the folders of its unconfirmed moves, and the tombstone carry them. That changes [promise 4](../../docs/promises.md), by which mail that the other side had moved to another folder is kept.
  The simulator's judge demands this very rescue, so it needs a decision first, as [CO5](CO5-an-undone-move-revived-mail.md) did.
- **Test:** `make known BUGS=CY2-`.
