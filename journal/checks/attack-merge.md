# Attack on the merge, with histories that the simulator does not play

Each driver was a scratch copy of the simulator or a scratch test, and is not kept. The simulator's judge stayed on, but for numbers in the imports.

| driver | runs | found |
| --- | --- | --- |
| Shared folders that are made, deleted and renamed while the logs cross in pieces. Mail that a side showed when it revoked must be hidden in the end. | 200,000 | Written for [E6](../bugs/E6-revocation-in-a-merged-folder.md), and passed without renames. With them 26 did not. Those that were read were a case that E6's fix then took in, or a name that both sides had created, where the revocation stays with the revoker's own folder. |
| One delivery, filed on both sides, then copied and expunged, moved and renamed on both. Neither side may ever be without a copy. | 120,000 | Nothing. |
| The simulator's acts in any order, with copies, renames, deleted folders and rights around late disks and replaced machines. | 10,000 | Two runs failed the act's own check, as its clients had copied and expunged the mail that it watches. |
| Storms with recovered metadata, with scripts, rights and moves between accounts. | 8,000 | Nothing. |
| Mail that both disks hold is only copied and expunged, or moved, also between accounts, while disks are lost one at a time. Its bytes must survive. | 29,000 | No loss. One move was not rescued: [K2](../bugs/K2-move-on-an-old-disk.md). |
| Imports through cuts, crashes, clients and a lost disk that turns up. | 15,000 | [E7](../bugs/E7-half-a-batch-imported-twice.md) and [E8](../bugs/E8-import-passed-over-lost-bodies.md). See below. |
| The act `doubles`, always with a late disk. | 20,000 | [E10](../bugs/E10-validity-fell-after-a-cut-join.md). A plain seed found [E9](../bugs/E9-a-drop-that-a-lost-disk-never-stored.md). |

**Since fixed, as [E11](../bugs/E11-a-lost-disks-import-numbers-reused.md).** In 5 of the last 12,000 imports a folder's first batch never crossed, home showed it alone, and then lost its disk. The next run took the source's UIDVALIDITY again, with no jump.
Three then gave a UID of local mail to the source's. In one UIDNEXT went down between batches, and in one a client that follows modseqs missed mail.

Not tried: full disks, `restore account`, and imports that delete or replace.
