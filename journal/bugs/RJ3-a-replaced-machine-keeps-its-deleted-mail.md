# RJ3: a replaced machine didn't hand over its deleted mail

**Partly fixed.** What is left has rank 2. Found by an independent test of the record under load.

- **You see:** `undelete` brings back nothing, though the former machine said that it had handed over all, and status says OK.
- **When:** The mail came and was deleted on a side that was apart. That machine was replaced, and the account moved to another pair before it booted again.
- **What to do:** Let a replaced machine hand over before you move its accounts.
- **Showed:** mail came and was deleted on a side that was apart. That machine was replaced, booted again, and said to switch it off. The mail couldn't be undeleted.
- **Cause:** it offered only held bins ([S31](S31-a-replaced-machine-kept-held-mail.md)), for fear of purged mail. A purge has since become a lasting note.
- **Fix:** it offers all. The host leaves out what is purged, undeleted or expired, and accounts that are erased or have left. The machine is done only once both disks have the rest.
- **Not chosen:** offering only the deletions that the peer had not confirmed. Deleted mail crosses after its tombstone, so that proves nothing.
- **Cost:** the pair reads the offered mail through, once for each start of that machine, and once more if it was apart. That was not measured.
- **Left:** a host with 1.1.0 takes only held mail. Mail that 1.1.0 purged has no note, and so is taken. An account that has moved to another pair gets none.
- **Tests:** `TestAReplacedMachineHandsOverItsDeletedMail`, `TestAReplacedMachineBringsNoDeletedMailThatThePairIsDoneWith`.
- **Still open:** an account that has moved gets none of a replaced machine's deleted mail, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: the host leaves out accounts that have left, and the machine counts them as done. A lead: keep that mail in the vacated copy and name it, as for live mail (L5), or say `keep its disk`. Its script in test/known is expected to fail.
