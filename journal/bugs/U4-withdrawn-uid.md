# U4: STORE and MOVE by a withdrawn UID said OK, and did nothing

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** mail that a user had deleted or moved was back in INBOX, and flags were dropped.
- **Cause:** such a UID named no message, so it was passed over.
- **Fix:** COPY, MOVE and setting `\Deleted` are refused. Any other flag reaches the message. Once the session has been told, every change that spells out the UID is refused.
- **Cost:** `NO [EXPUNGEISSUED]` for the whole command, for up to the retry window.
- **Test:** the tests marked `Bug U4` (`stories`).
- **Left:** a range that only spans a UID which the session knows to be gone passes it over, as IMAP has it.
- **Attack:** a range that began at the UID, which is how clients write the UIDs that they have cached, still got OK and passed it over. It is refused now, unless it covers the new UID too, begins at 1 or has an open end.
