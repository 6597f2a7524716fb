# I2: FETCH marked mail `\Seen`, and then failed to send it

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** a poller that searches for unseen mail never got the message.
- **Cause:** the flag was stored for a batch before any body was opened.
- **Fix:** the flag is stored once the batch has been written to the connection, and before the OK. As in Dovecot, the response with the body shows it already,
  unless an empty STORE has just been refused. With CONDSTORE it is told afterwards, with its modseq.
- **Cost:** one more write and one empty change for each batch of unread mail. If the server or the connection dies first, up to 64 messages that were sent, and shown as `\Seen`, stay unseen.
  No server can know whether what it has written to a connection was read.
- **Test:** the tests marked `Bug I2` (`stories`).
- **Attack:** the first fix marked first, and took the flag back from what it could not send. A crash took nothing back, and a FETCH that was cut off undid another client's acknowledged STORE. Marking afterwards cures both.
