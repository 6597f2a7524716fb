# L15: news of a flag from the source deleted a message here

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with a scripted source, `INBOX holds ["2" "3"]`.
- **Cause:** the IMAP library drops a message's answer after an unsolicited FETCH of it, and the import only counted answers.
- **Fix:** the listing is made again unless every message that EXAMINE announced, and every UID that was mentioned at all, has its answer.
- **Cost:** none.
- **Test:** `TestNewsOfAFlagDeletesNoMessage` (test/clients).
- **Attack:** the code was read for variants, and none was found.
