# Closing old gaps

**The problem.** Before 1.3.0 each lost disk left 17 to 38 million unused UIDs in every folder, and a new machine for which nobody vouches still does.
Horde's library makes a list of every number between the UIDNEXT that it knew and the new one, and dies at two to four million. Its state stays as it was, so only a new UIDVALIDITY frees it.
That makes every other client fetch the folder again, so it must be the operator's choice: `twinbox renumber`.

## Renumbering
| way | verdict |
| --- | --- |
| Report the folder as broken, so that `Repair` runs. | Not built. Both sides retell all its facts, the log calls it a bug, and `repaired_folders` rises. |
| A rule of its own, through `Install`. | Not built. That waits for a gap between rounds, which a busy account may never have. |
| The same rule through `Import`. | **Kept.** An import already gives a folder a new era while clients use the account. Only home may, so the other side passes the request on. |

It is refused during an import, which could then keep no UID of the source's, and beside 1.2.0, which may be home and doesn't know the request.

## Which folders
The true gap is between two neighbouring entries, and finding it reads all of them. A folder's record alone gives a lower bound of what renumbering would win: UIDNEXT, less two for each message
(a side has only half the lanes), less one block. From 8,388,608 on it counts as wide. Every wide jump reaches that, and sixteen small ones of a pair with no registrar.
The first idea was two million, where Horde fails. But four small jumps would then be reported, though no client has met more than one at a time. A folder that is named is renumbered whatever its gap.

## Counting for status
| way | verdict |
| --- | --- |
| A stored list, kept by each step. | Not built. It needs a key in the store, and a pass at the upgrade to fill it. |
| Count when status is asked. | No: status touches no disk, as that may be what is wrong. |
| A pass in the background, into memory. | **Kept.** It runs after a start or a rebuild, and daily, resting nine times as long as it works. It keeps a count and one name for each account that has a gap. 100,000 accounts took 5 s of work, on a busy machine with the disk in memory. |

The count is a note, and leaves the level alone. As a warning, the upgrade would have turned every pair yellow that had ever lost a disk, until all its users had fetched everything again.
A folder's record doesn't say which jump made its gap, so the note is the same for those of earlier releases and for those that nobody vouched for.
