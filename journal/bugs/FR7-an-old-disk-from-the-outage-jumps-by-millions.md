# FR7: a data disk that goes back to a snapshot from an outage makes UIDs jump by 17 million, beside a registrar

**Fixed.**

- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Showed:** a data disk went back to a snapshot from a split brain. Status had promised a gap of 65,536, and it was 17 million.
- **Cause:** `Account.Suspect` found that the old view had gone past one of the survivor's UIDs without it, and took that for a whole machine's rollback. Any two views of a partition look so.
- **Fix:** that is no sign if the survivor's UID was never agreed, the jump for that disk is still to come, and the old view lies within the folder's limit. That jump then takes the UID back, and clears the view. One UID for two messages still makes the wide jump.
- **Test:** `TestADiskThatGoesBackIntoAPartitionLeavesASmallGap`.
