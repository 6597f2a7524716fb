# LM2: a quota warning that a script forwarded lost its From field

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** the relay got the warning with no From.
- **Cause:** the first line was dropped as Return-Path, which only LMTP adds.
- **Fix:** it is dropped only if it is that field.
- **Cost:** none.
- **Test:** `TestForwardedMailLosesOnlyItsReturnPath`.
