# OT7: after a salvage, a dead volume that returned did not bring back the lost mail

**Fixed.**

- **Found by:** an independent test of the operator's tools.
- **Showed:** mail stayed "lost on both sides" though its volume was mounted again, and `loss acknowledge` would have emptied that.
- **Cause:** only the places that the index named were read. An index that is made while the volume is dead names none.
- **Fix:** while anything is listed as lost, the files of a returned volume are read whole, and what is wanted and absent is copied (body/reclaim.go).
  `loss acknowledge` refuses, on both sides, until that search has ended or the volume is unmounted.
- **Cost:** mail that is really lost has such a volume read once in each run, and again after each further loss.
- **Test:** `TestADeadVolumeBringsLostMailBackAfterARecovery`.
