# OS8: an IDLE that was never renewed was ended, where Dovecot keeps it

**Fixed.**

- **Found by:** a review of 43dbbf6a against outside programs.
- **Showed:** a notifier that sends IDLE once got BYE after 31 minutes.
- **Fix:** `imap.idle_timeout` doesn't run in IDLE. A client that has gone is still found, by TCP's keep-alive and by the line that we send every two minutes.
- **Test:** `TestAnIdleOutlastsTheLimitOnSilence`.
