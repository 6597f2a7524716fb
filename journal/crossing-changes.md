# When changes cross: moved mail, new folders and repeats

Three rules of the first design lost or mixed up mail. Outside tests found each. Our simulator and checker had passed them all, since
they had been told the same wrong rule.

## A deletion takes only what its side has seen
**The problem.** A deletion beat a concurrent MOVE. Mail taken out of Junk on a was destroyed when b emptied Junk, and a `\Deleted` set in
Junk followed the message to INBOX.

**The rule.** A message keeps the stamp of each side's last MOVE, and its tombstone keeps those and the folder. A side that stores a tombstone, and finds
the message elsewhere by a move that the tombstone lacks, makes a copy there under an identity hashed from the original's. `\Deleted` comes only from the record with the later move.

A small model tried every interleaving of up to four commands. Its shortest counterexample for each alternative is a scenario in `facts-rescues.txt`, `facts-deleted-flag.txt`, `facts-moves.txt` or `facts-deletion-wins.txt`.

| tried | what went wrong |
| --- | --- |
| A tombstone says how much of the peer's log it had seen. | A log line travels with the message as it is now, so deleted mail came back. |
| MOVE is a copy and a tombstone. | The same move on both sides doubled the message, and a concurrent `\Seen` was lost. |
| A tombstone yields to any later move. | The sides differed, and a deletion didn't win in its own folder. |
| One stamp for both sides. | A move by the deleting side hid the peer's. |

A MOVE now beats a merge of folders by its own stamp, where it used to rely on the merge taking the least stamp that would do.

## Two new folders
**The problem.** A folder's id follows from its name, so that "Work", made on both sides, is one folder with one UIDVALIDITY. But mail clients make
"New Folder" and then rename it, and Taxes on a and Holiday on b became one folder.

| option | |
| --- | --- |
| An id for each side, and merge twins afterwards. | Every folder that is made on both sides would get a new UIDVALIDITY. |
| Split the folder when the renames meet. | Each message would have to say whose folder it went into, and the views may have joined by then. |
| **Rename by creating it again**, while the peer has yet to confirm the folder. | Taken. It costs a log line for each message in it. Such a rename already changed UIDVALIDITY. |

That rename removes the old folder, which took the peer's own "New Folder" with it if that was empty. So a removal now undoes only the creations that it knew of.
If the peer had heard of the folder and its word was lost, mail that it files there meanwhile stays under the old name.

## The retry window
**The problem.** A delivery was a retry for as long as its message existed, which may be years.

A key for each delivery would add two writes and two deletes to every message on both sides. So the record is part of the message and then of its tombstone: how long ago it was
delivered. That travels as a duration, with each change and in a parcel, so no wall clock is trusted and no rebuild starts it again. A repeat takes the first unused
identity of a hash chain, and only then is there a key, from the delivery's identity to the message's. Each delivery pays one lookup for that.

**Wrong guesses.**
- That the chain alone would do. Once the first copy is pruned, the chain has a gap, and a retry of the repeat falls into it.
- That an unused identity is unused on both sides. Each prunes by itself, so the peer's old tombstone took the repeat. A creation that meets a tombstone
  which the peer is known to have stored is now new mail.
- That a move's second pass meets the same message under the same identity. The simulator found a repeat in between, and the copy now starts again.

**What is left.** Both need the same bytes to come again after the window, just as a break finds a tombstone pruned on one side only. If the MTA then retries that repeat
on the other side, there are two copies. And if the link ended in the very round that agreed the deletion, the repeat was taken for a retry, until [K11](bugs/K11-repeat-swallowed.md).

## That the checks can fail
Seeds of 10,000 that fail with a rule taken out (`make mutations`):

| without | seeds |
| --- | --- |
| the rescue | 248 |
| the tombstone's folder; its stamps | 374; 7 |
| a stamp for each side | 13 |
| `\Deleted` staying behind | 50 |
| renaming by creating again | 72 |
| an end to the window; its surviving a rebuild; a move | 859; 382; 275 |
| the key for a repeat | 731 |
| a repeat passing an old tombstone | 167 |

With all of them in, one of 1,000,000 seeds failed. That was the judge's mistake: nobody had told it when a replaced machine hands over.
The checker had one too, which `twinlab chaos` found: it lost track of a rescued message that was moved on and then deleted.
