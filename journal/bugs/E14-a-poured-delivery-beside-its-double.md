# E14: a side showed a delivery beside its double, and both could go

**Fixed.**

- **Found by:** the simulator.
- **Showed:** seed 840162175. Both sides took one delivery, in twins, and one ran a script. Side b poured its copy into the other twin and dropped the double. The link ended when only the pouring had crossed.
  Side a showed both, its user deleted one, and b's drop then took the other.
- **Cause:** a side looked for doubles when a message was created or when it poured a folder itself, but not when the peer's pouring arrived. [E3](E3-drop-of-the-last-copy.md)'s rescue assumes that such a pair is never shown.
- **Fix:** it looks then too.
- **Cost:** none.
- **Test:** `TestADoubleGoesWhenThePeerPoursItsDeliveryIn` (`merge`). It replaces the seed, which had come to pass without the fix.
