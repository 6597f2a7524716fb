# CK3: DELETE of a folder with lost mail gets OK, and the folder stays

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of catch-ups: test/check with the fault `lost-midway`, which it failed now and then under D22.
- **Showed:** a disk was lost when a message's record had crossed and its body had not. The pair called it lost, and hid it. A client deleted that folder, which looked empty, and got OK. LIST still had it, with a new UIDVALIDITY.
- **Cause:** `Delete`, in internal/core/merge/folders.go, spares hidden mail, as a backup can still repair it. And a folder with mail exists.
- **Fix:** while the folder has lost mail, DELETE gets `NO [CANNOT]`, which names `twinbox loss`. So does each part of a large one, so the folder's other mail stays.
- **Cost:** that folder can't be deleted until the operator has acted. Its other mail can be expunged.
- **Test:** `TestAFolderIsDeletedOnlyOnceItsLostMailIsRepairedOrGivenUp`. The first script demanded OK, and now stops at that refusal.

## What was left
Found by [a trial of the known faults](../checks/known-faults-tried.md), on real processes.

- **Showed:** a side that was alone, and hid a message whose body only its peer had, said OK to DELETE and kept the folder.
- **Cause:** `Delete` spared hidden mail, and refused only for lost mail.
- **Fix:** `checkAllShown` refuses both, for DELETE and each part of a large one. For hidden mail that is `NO [UNAVAILABLE]`, which ends when the peer is back.
- **Not chosen:** deleting the hidden mail too. Its user thinks that the folder is empty.
- **Cost:** that folder can't be deleted while the side is alone.
- **Test:** `TestDeletingAFolderSparesTheMailThatItsSideHides`. It demanded the OK. It now demands the refusal, the mail on both sides as before, and a DELETE that succeeds afterwards.
