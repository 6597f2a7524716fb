# CL6: a planned stop reset a client that pipelined, and marked mail that it never got

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** of 300 pipelined FETCHes a client got 36 and no BYE, and 89 messages were `\Seen`.
- **Cause:** `\Seen` was stored once the kernel had the message. And a socket that is closed with input unread drops its output.
- **Fix:** see [receipts](../receipts.md). `\Seen` waits until the client's machine has acknowledged the message. IMAP and POP3 close the sending half, and drop input until the rest has arrived.
- **Cost:** see that page.
- **Test:** `TestMailThatNeverReachedTheClientStaysUnseen`, `TestAClientThatPipelinesGetsEveryAnswerOfAServerThatStops`.
