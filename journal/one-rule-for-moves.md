# One rule for moves

**The problem.** A deletion takes only what its side had seen, so a move can save a message. Whether it did depended on how the facts arrived:
behind a backlog (EL1, EL3), after a one-way cut (KL10), whole or left out (EL8), or from a stand-in (RQ3 to RQ6). The rule had four forms,
`escapes`, `overruledBy`, `rescueLodged` and `deleteReturned`, and their inputs changed as facts merged.

**How we knew.** A reviewer played the same steps with a backlog and without. We built that as `TestTheSameStepsEndAlikeHoweverTheyCross`: random moves,
marks and one-way hearings of one message, then a deletion, then twelve ways of crossing, each held to a model that reads only the steps.
1.3.0 ends 98 of its first 400 stories wrongly in some way, and 11 of those with the message lost.

## The rule
The sides *parted* at the last move that both had followed. A message outlives a deletion if the other side's last move, unknown to the deletion,
put it in a folder **where the deleting side has not had it since they parted**. That one sentence covers the deletion's own folder, moves that end
where they began, and moves that both made. It is `Refuge`, in `core/mailbox/refuge.go`.

| input | written | why it can't be derived |
| --- | --- | --- |
| `Moves`, in a tombstone | at the deletion | It was raised later, to void a backup's old moves. `MovesSince` does that now, and the rule doesn't read it. |
| `Stops`, in a tombstone | at the deletion, from the side's own trip | Only the deleting side knows which of the mover's stays it had heard of. |
| `Rivals` | at a move, or when two merge | A merge forgets the move that loses, and what the winner knew. It is empty unless both sides moved at once. |

## Options
| | |
| --- | --- |
| Mend each of the four forms, as the bugs' reports suggest. | Not built. That had been done for CO5, CY2, CY10, SD4 and RS4, and each left a remainder. |
| The mover says where its moves began, for each stay. | Not built. It can't know what was heard, so it must send its whole trip in each line. |
| A whole history of moves in each fact. | Not built. Each moved message would carry it for ever. |
| **The deleting side says where it has had the message.** | Chosen. It needs one stop for each folder, and none once the sides have agreed. A trip keeps 33. |

A trip used to end when the peer had stored it. That is too early: the peer's tombstone may be older, and still behind a backlog. It now ends at the agreement.

## When the mover's disk is lost
The deleting side then acts for it, word by word, and the last word must stand.

| | |
| --- | --- |
| Decide only at a stream's end. | Not built. A side that restarts has several streams, and a move that had crossed is rescued at the rebuild, perhaps before any is read. |
| Judge each word anew, and take the copy back. | It ends right. But deleted mail shows for a moment, and a deleted folder comes back. The simulator's seed 46 showed it. |
| **That, and look ahead in what the reader has gathered.** | Chosen. |

The check found two faults that no report had:
- The mover stores the deletion and makes its copy. Its move's line then crosses *as the tombstone*, the link ends before the copy, and the disk is lost. The stream's line counted as heard, so the message was lost. `rehear` judges heard lines too.
- A hand-over that has only a tombstone must take back a copy that its earlier move had caused. So a side that drops a message notes that its moves are void (11 stories in 6,000).

## Mail that comes back from another account
It has a new identity, so its whole trip counts as one move, to where it is now. A reader of the mover's stream must know that the mover had not heard of the deletion:
a user who brings the message back after that wants it. We first left that case out, and a tester found it in 15 stories of 600 (MV8). Each such word now says
how often its side had met the peer, and counts only if that is as at the deletion.

One sequence can still take such mail wrongly, into the deleted mail. The mover restarts, links briefly, moves the returned message out of its folder before the tombstone
comes and back after it, and loses its disk.

## A RENAME beside a DELETE
A DELETE says which name it removed, and which renames it knew of. One that it missed keeps the folder, and the mail that went with it is rescued as moved mail is (K280).
To keep the tombstones from crossing until the folder's fate is known would have kept the UIDs, but a large DELETE has parts, and a deletion is final.

A RENAME tells nothing of the folder's mail, so a lost renamer left nobody with the facts. The simulator's new act lost the mail in 14 stories of 1,500.
The deleting side now keeps them. It holds no bodies for that, or a DELETE would free no space on a full disk.

## Wrong guesses
- That a move's knowledge is the peer's last stamp. A move that lost on arrival was never shown to the client, so it must not count as where the sides parted.
- That a passage needs no stamp. A user who takes the message out of Trash, where a passage has put it, would have lost it.
- That the facts of a DELETE are needed only if the lost disk had not stored it. It may have stored it, and never sent its rescue (6 stories in 4,000).
- That the rename is the lost disk's last word. Its user may go on to move or expunge that mail (MV1).
- That a parent's RENAME should save each child (MV5). The other user has deleted that child by name, and this one has said nothing of it.
- That any heard line of a stream may be judged again. After a move between pairs a tombstone has no moves, so an old line revived its message (1 seed in 8,000).

## The judge
It excused a loss whenever the deleting side's own move had crossed, which hid EL8, and let any unseen move to another folder rescue. It now does neither, where it knows what had crossed.
After a lost disk it still allows a rescue by any move. The act `alike` demands the exact ending there.

## What is left
- A link between a move to another account and the deletion keeps the returned message ([KC4](bugs/KC4-a-move-to-a-shared-folder-and-back-revives-deleted-mail.md)).
  The deleting side would have to know, in one account's step, what it has stored of another.
- Beside 1.3.0, that side's half of each rule is the old one. `BackAsOf` and `Via` are written and read for it, and can go when no release that needs them links.
