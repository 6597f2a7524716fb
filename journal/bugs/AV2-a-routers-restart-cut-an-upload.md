# AV2: a router's restart cut an APPEND half way through the drain

**Fixed.** No release had it.

- **Found by:** an independent test of the fix of PB12, on real processes.
- **Showed:** an upload of 22 s was cut after 15 s of a drain of 30.
- **Cause:** a busy session's input was ended at once, even in the middle of a literal.
- **Fix:** that waits until the server has spoken last, and not with a prompt, or the session is quiet.
- **Test:** `TestARouterThatStopsLetsAClientFinishItsUpload`.
