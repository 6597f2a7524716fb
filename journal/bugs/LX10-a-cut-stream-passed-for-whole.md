# LX10: a stream that a full stand-in had cut short passed for whole

**Fixed.**

- **Found by:** an independent test of limits and full disks, on real processes.
- **Showed:** 9 of 20 messages were gone with their machine, and status said OK.
- **Cause:** nothing recorded a refusal.
- **Fix:** the writer leaves a short stream that says so, which may pass the quota by up to 512 KiB. It goes when the stand-in or the peer has caught up. A reader that finds one is critical until `admit --discard`.
- **Left:** a stand-in with 1.3.0 takes the mark only if it has 64 KiB left. See also [GX1](GX1-a-full-stand-in-raised-a-false-loss.md).
- **Test:** `TestAStreamThatAFullStandInHasCutShortDoesNotPassForWhole`.
