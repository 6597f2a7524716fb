# OG12: a stand-in that only the lost side listed was never read, and status said OK

**Fixed.**

- **Found by:** an independent test of the guard, on real processes.
- **Showed:** `stand_in` was set on b only. After the loss of b's machine the outage's mail was missing, the guard ended, and `status` and `verify` exited with 0.
- **Cause:** only the survivor takes a lost side's stream. The successor saw it, and left it to a peer that had no reader there.
- **Fix:** the successor asks its peer whether any of its stand-ins has those streams. If none has, it keeps them for the operator: status is critical, and the guard holds on both sides. Giving the peer the setting ends that, and so does `twinbox admit`.
- **Left:** if the successor lacks the setting too, nobody knows of that stand-in.
- **Test:** `TestAStandInThatOnlyTheLostSideListsIsNotPassedOver`.

Comparing the sides' lists would not do, as each may have another address for one machine.
