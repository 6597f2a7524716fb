# CL7: SIGTERM failed while a side prepared summaries of one stranger's message

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** with a message of 50 MB and 98 nested parts, the side waited 25 s and exited with 1.
- **Cause:** the context was looked at only between messages.
- **Fix:** each read of the message fails once the server stops.
- **Cost:** none.
- **Test:** `TestASummaryThatIsMadeAheadStopsWithTheServer`.
