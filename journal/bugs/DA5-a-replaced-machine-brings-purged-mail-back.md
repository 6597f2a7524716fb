# DA5: A replaced machine brought purged mail back

**Fixed.**

- **Found by:** an independent test of the fixes of deleted mail. RJ3's fix had caused it.
- **Showed:** the pair purged a message. A machine that had been replaced served alone, and its user deleted that message there. After its handover, `undelete` returned it.
- **Cause:** a purge spares what is deleted later, which is right only on a side that has heard of it.
- **Fix:** of a replaced machine's deleted mail, a purge takes all that had arrived before it.
- **Cost:** none.
- **Test:** `TestAReplacedMachineBringsNoPurgedMailBack`.
