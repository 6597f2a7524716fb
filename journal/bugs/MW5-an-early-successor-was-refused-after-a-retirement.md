# MW5: a new machine that was started too early stayed refused after the retirement

**Fixed.** Retirement was in no release.

- **Found by:** an independent test, which followed the runbook in the wrong order.
- **Showed:** the new machine is started while the old one is linked, and so stands by. After `twinbox retire` it still did, and all new mail was on one disk. Status advised `twinbox admit`, which costs the jump that retiring is meant to spare.
- **Cause:** an early call stopped counting against an unused machine only if a fleet's record had a vacant seat.
- **Fix:** a retired peer makes room in the same way, and its word excuses a newcomer that stands by. One that has served a client is still refused.
- **The price:** an unused drill machine that is left running takes the place too, as it would if it first called at that moment.
- **Test:** `TestASuccessorThatIsStartedTooEarlyJoinsOnceTheSideHasRetired`.
