# I2: FETCH marked mail `\Seen`, and then failed to send it

**Partly fixed.**

- **Showed:** a poller that searches for unseen mail never got the message.
- **Cause:** the flag was stored for a batch before any body was opened.
- **Fix:** each body is opened first. What then fails in reading, or is left when the FETCH ends early, has the flag taken back.
- **Cost:** a second open of each unread message.
- **Test:** `TestBugI2...` (`node`).
- **Left:** a server that dies between marking and sending leaves up to 64 messages marked. So does one that can take no change at that moment, which logs it. `TestBugI2MailThatACrash...` shows that, and is expected to fail.
  To mark afterwards would take FLAGS out of the response that has the body, where RFC 9051 and Dovecot put it. That was not tried.
