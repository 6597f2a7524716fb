# BH8: an export said that mail in quarantine waits for the relay

**Fixed.**

- **Found by:** an independent test of the fix for LM11. It was never released.
- **Showed:** the advice was to wait until that mail had left, which it never does by itself.
- **Cause:** quarantined messages are handoffs, and those were counted with the relay's.
- **Fix:** they are counted apart, and the error names `twinbox quarantine`.
- **Cost:** none.
- **Test:** the line marked `Bug BH8` (cmd/twinbox).
