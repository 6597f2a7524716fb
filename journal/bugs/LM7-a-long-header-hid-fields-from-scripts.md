# LM7: a sender who padded the header to 1 MiB hid From and the spam score from all scripts

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** mail from a blocked sender, and spam, landed in INBOX, and nothing was logged.
- **Cause:** `Fields` stopped at a megabyte, and didn't say so. We found two more ways to the same end: 100,000 empty `To` fields, or a subject of 50,000 encoded words, took five plain rules over the limit on effort.
- **Fix:** a longer header is read again for each name. If the fields of a tested name are over 1 MiB by themselves, the message is deferred. See [what a sender can make a script cost](../what-a-sender-costs.md).
- **Cost:** such mail stays in the MTA's queue until that gives up.
- **Test:** `TestALongHeaderHidesNoField`, `TestAMessageThatCannotBeTestedIsNotTheScriptsFault`.
