# HV1: a drain unseats a full side that has the only copy of some mail

**Fixed.**

- **Found by:** a check of these fixes by somebody who didn't write them, on real processes.
- **Showed:** 142 of 310 messages vanished, and came back slowly under new UIDs.
- **Cause:** the cure of [FH10](FH10-a-full-host-cannot-be-drained.md) had no direction. The side refused to retire, as its peer lacked mail, and was replaced after a grace.
- **Fix:** only a full side is replaced like that, and only once it has nothing left to give.
- **Test:** `TestADrainWaitsForAFullSideToGiveWhatOnlyItHas`.
