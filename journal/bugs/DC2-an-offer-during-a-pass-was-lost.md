# DC2: a large bin that was offered again during a pass was not read again

**Fixed.**

- **Found by:** an independent test of the fixes to DB1 to DB4, on real processes, before any release had it.
- **Showed:** with over 1,024 deleted messages in an account and several streams, the new disk lacked up to ten bodies, and status said OK.
- **Cause:** an offer dropped the bin's cursor, but a pass that was using the cursor stored it again.
- **Fix:** a cursor counts only if there has been no offer since it was made.
- **Test:** the test of [DC1](DC1-a-second-stream-skipped-records-that-were-taken-back.md) takes these steps, but doesn't fail for this alone: with DC4 fixed, the new disk copies no such record. The script that showed it on real processes now holds.
