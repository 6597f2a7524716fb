# B13: with COMPRESS, queued UID commands missed their messages after a promotion

**Fixed.**

- **Found by:** an independent check of the clients and connectors.
- **Showed:** commands came in one write, each with its own flush. The first answer told of a promotion, and the second, a UID FETCH, got OK and no message.
- **Cause:** [I5](I5-queued-commands.md)'s fix looks for queued commands, and the inflater gives up one at a time.
- **Fix:** compressed input that is more than the rest of a flush counts as a queued UID command.
- **Cost:** a compressed NOOP with any command behind it leaves the news of a promotion to a later one.
- **Test:** `TestCompressedCommandsStillReachPromotedMail` (`stories`).
- **Attack:** another check tried seven kinds of flush, over TLS too. A repeated command that packed into five bytes passed for a flush, and no longer does. That case has only the check's script, as Go can't make a partial flush.
