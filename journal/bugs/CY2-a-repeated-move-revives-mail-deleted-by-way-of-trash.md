# CY2: the same MOVE on both sides revives mail that was then deleted by way of Trash

**Fixed.** Found by an independent test of the core and the clients. It holds once both sides have 1.3.0.

- **Shows:** side a moves a message to Work, and dies before that crosses. A client makes the same MOVE on b. Its user then moves the message to Trash, and expunges it. When a returns, the message is back in Work.
- **Cause:** `escapes` compares the unheard move's folder only with the tombstone's, which is Trash. A tombstone doesn't say where else its side had the message.
- **Fix:** a tombstone [lists the folders](../crossed-moves.md#the-same-move-and-then-a-deletion) that its side had moved the message through, unconfirmed. A move to one of those rescues nothing. [Promise 4](../../docs/promises.md) now says so.
- **Test:** `facts-rescues.txt`, and the simulator's `moveAlike`.
