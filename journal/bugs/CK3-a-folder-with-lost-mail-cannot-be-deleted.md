# CK3: DELETE of a folder with lost mail gets OK, and the folder stays

**Partly fixed.** What is left has rank 2. 1.1.0 has it too.

- **You see:** DELETE of a folder that looks empty gets OK, and LIST still has it.
- **When:** The side is alone, and hides a message there whose body only its peer has.
- **What to do:** Delete it again once the peer is back.
- **Found by:** an independent test of catch-ups: test/check with the fault `lost-midway`, which it failed now and then under D22.
- **Showed:** a disk was lost when a message's record had crossed and its body had not. The pair called it lost, and hid it. A client deleted that folder, which looked empty, and got OK. LIST still had it, with a new UIDVALIDITY.
- **Cause:** `Delete`, in internal/core/merge/folders.go, spares hidden mail, as a backup can still repair it. And a folder with mail exists.
- **Fix:** while the folder has lost mail, DELETE gets `NO [CANNOT]`, which names `twinbox loss`. So does each part of a large one, so the folder's other mail stays.
- **Cost:** that folder can't be deleted until the operator has acted. Its other mail can be expunged.
- **Left:** a side that is alone, and hides mail whose body only its peer has, still says OK and keeps the folder. `TestDeletingAFolderSparesTheMailThatItsSideHides` demands that, and the manual now says so.
- **Test:** `TestAFolderIsDeletedOnlyOnceItsLostMailIsRepairedOrGivenUp`. The first script demanded OK, and now stops at that refusal.
- **Still open:** a side that is alone says OK to DELETE, and keeps the folder, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: `Delete` (internal/core/merge/folders.go) spares hidden mail, and refuses only for lost mail. A lead: answer `NO [UNAVAILABLE]`. `TestDeletingAFolderSparesTheMailThatItsSideHides` demands the OK, and would have to change. Its script in test/known is expected to fail.
- **Tried:** that lead. It was undone, as `TestChaos` then found a healthy side that refused work in a partition (B9).
