# RJ3: a replaced machine didn't hand over its deleted mail

**Fixed.** Found by an independent test of the record under load.

- **Showed:** mail came and was deleted on a side that was apart. That machine was replaced, booted again, and said to switch it off. The mail couldn't be undeleted.
- **Cause:** it offered only held bins ([S31](S31-a-replaced-machine-kept-held-mail.md)), for fear of purged mail. A purge has since become a lasting note.
- **Fix:** it offers all. The host leaves out what is purged, undeleted or expired, and accounts that are erased or have left. The machine is done only once both disks have the rest.
- **Not chosen:** offering only the deletions that the peer had not confirmed. Deleted mail crosses after its tombstone, so that proves nothing.
- **Cost:** the pair reads the offered mail through, once for each start of that machine, and once more if it was apart. That was not measured.
- **Left:** a host with 1.1.0 takes only held mail. Mail that 1.1.0 purged has no note, and so is taken. An account that has moved to another pair gets none.
- **Tests:** `TestAReplacedMachineHandsOverItsDeletedMail`, `TestAReplacedMachineBringsNoDeletedMailThatThePairIsDoneWith`.
