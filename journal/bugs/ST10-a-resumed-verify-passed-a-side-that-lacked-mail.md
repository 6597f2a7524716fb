# ST10: a resumed `verify` passed a side that lacked mail

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** `verify --resume` said "whole and the same" while side b had 1 of 100 new messages.
- **Cause:** only the pass through the index counted awaited bodies, and a resumed run skips that.
- **Fix:** every verify ends by asking `judgeSafety`, as status does, and wants a moment with no body awaited. Otherwise it exits with 1. It also compares the legal holds, and has each side copy any held mail that it lacks.
- **Cost:** up to two leases at the end, and held mail is read again.
- **Test:** `TestAResumedVerifyPassesNoSideThatLacksMail` and `TestVerifyNamesAHoldThatOnlyOneSideHas`.
