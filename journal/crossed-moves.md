# Moves that cross

[One rule for moves](one-rule-for-moves.md) has since replaced the rule of the first section.

**The problem.** A deletion takes only what its side had seen, so mail that the other side has moved is kept. Four bugs were cases in which that rule, or "the same move is one message", misread what the users had done.

One rule would have cured two of them: a deletion always wins. We rejected it, as a POP3 client on one side would then destroy mail that was filed on the other.

## The same move, and then a deletion
Both sides move a message to Work, and one deletes it by way of Trash (CY2). The tombstone named only Trash. It now lists up to four folders that its side's unconfirmed moves had passed through, which the record kept anyway.
The judge can't know what had crossed, so it allows either outcome there. The act `moveAlike` knows, and demands each.

## A spare from before a rebuild
A lost disk leaves a moved message in both accounts. A second move let the spare stand for it, while the peer's user deleted that (MF3).

| option | |
| --- | --- |
| Derive every move's identity from the last rebuild. | Not built. A lost disk that turns up with the same move would double it, and so would 1.2.0. |
| **Pass over a live copy that is older than its own account's last rebuild.** | Chosen. It compares stamps of one account, and both sides take the same next identity. |

So a live copy that a move does go by is newer than the rebuild, and it is safe to recall it again. That narrows LK1.

## To another account and back
The message returns under a new identity, which the peer's deletion didn't name (KC4). To delete it is right, unless the peer's user saw it in both accounts, and deleted the spare.

| option | |
| --- | --- |
| Always delete it. | It loses mail in that case. |
| The deleting side's worker compares when it stored the shared copy with when it deleted. | Not built. It needs a new kind of waiting record, and a pass over two accounts, in the server and in the simulator. |
| Compare the times of the move and of the link's end. | Not built. Clocks would decide whether mail is deleted. |
| **Number the meetings.** A tombstone that is made with no link bears the last one's number. | Chosen. If the move's and the deletion's are equal, nothing crossed between them. It costs about four bytes in those tombstones. |

Being alone is not enough: a copy-only link carries the shared copy while both sides serve alone. And a greeting counts as a link, as its number is stored before it opens.
If there was a link in between, the message is kept. 1.2.0 numbers nothing, so beside it the message is kept too.

## Two copies with one UIDL
Each side moves a message back from a shared folder, and both copies regain its UIDL (RY2).

| option | |
| --- | --- |
| POP3 gives the second its identity when it lists both. | Not built. It would get the old UIDL back once the first was deleted. |
| Choose when a copy is numbered. | Not built. An entry would differ from its fact, and undelete and a rescue go by the fact. |
| **The side that first has both changes one's fact.** | Chosen. The merge already lets no UIDL beat a regained one, in 1.2.0 too. An entry follows its fact, as the copy may be listed already. |
