# Signs of a rollback

**The problem.** [Small jumps](small-jumps.md) cut the margins after a whole machine's rollback. One that serves without its peer is safe for 4,000 or 32,000 messages in a quiet folder, where 1.2.0 skipped 630,000 after an hour. If its peer is then lost, it is safe for 16,000 or 130,000, and not 17 million.
On real processes, 131,072 copies took a folder's UIDNEXT to 261,121, and the restored machine gave its next message 65,786 under the same UIDVALIDITY.

## What no rule can do
Take two stories. In one, a machine is stopped, and started a minute later with its peer out of reach. In the other it is snapshotted block for block, runs on, numbers N messages, and is put back in that minute.
Its disk, witness and clock are the same in both, and nobody else answers. So it does the same in both. It can:

| do this | but |
| --- | --- |
| Refuse IMAP | A side must serve after a restart, whatever its peer does. |
| Take a new UIDVALIDITY | Then every restart in an outage makes all clients fetch their mail again. |
| Skip past its limit | If it is then lost with its witness, its peer can't know that, and must jump as far after every loss. That gap is what stopped Horde, and cost a phone 33,000 commands. |
| Skip within its limit | N may be more. Only this is free. |

So with small gaps and free restarts, a burst before a block-for-block rollback is out of reach. The same holds for a registrar's own machine that goes back within an outage: the survivor and the registrar are then just as if no raise had been made.

## What a start can tell
| sign | what follows, until the sides meet |
| --- | --- |
| **The witness is another file** than the one that was written: its time of birth differs. So it is after rsync, tar, a file backup, or a copy to another machine. | Any folder that numbers new mail first takes a new UIDVALIDITY. A jump is wide. The witness no longer spares a lost disk its jump. |
| **The disk has lain unused for an hour,** and no third machine has answered with its runs. | A folder takes a new UIDVALIDITY if its recent mail, taken as one day's, would have used up its skip in that time. Without a registrar a jump is wide. |

The lost side's own witness still makes a jump small, as it knows how far the survivor had got. A start that meets its peer costs nothing, whatever the signs, and neither does a folder that gets no mail.

| after a rollback, with the peer out of reach | 1.2.0 | 1.3.0 | now |
| --- | --- | --- | --- |
| Restored from files | 1,024 messages for each second at first, 630,000 after an hour | 4,000 or 32,000 | any number |
| A snapshot, and mail at up to the folder's usual rate | at most 2 million | about three days' mail | any number |
| A snapshot, and a burst in a quiet folder | as above | 4,000 or 32,000 | the same |
| The peer is then lost; restored from files, or without a registrar an hour old | 17 million | 16,000 or 130,000 | 17 million |
| `declare-gone` on a replaced machine that was off for an hour, without a registrar | mail missed in rare cases | UIDs used again | as 1.2.0 |

These are by calculation. The tests play the first, second, fourth and fifth at a sixteenth of the allowance.

## The price
- A busy folder takes a new UIDVALIDITY if its side was really off for over six hours, and comes back alone. One of twenty messages a day needs about three weeks with a registrar, and five months without.
- Within one long outage a second skip is short, so an hour off can be enough for any folder that is in use.
- A survivor that was off for an hour, and whose peer is then lost with its witness, leaves a gap of millions unless there is a registrar. Status's `uid_gap` says so.

## Other options
| option | verdict |
| --- | --- |
| Keep a part of each lane for runs that start alone. It would be exact for any burst. | No, by calculation. A first run can't know which state is a snapshot, so four fifths of all UIDs would have to stay free. A COPY of 250,000 messages would then span the 2 million UIDs at which Horde fails. |
| Take a new UIDVALIDITY whenever 1.2.0 would have skipped further. | No. That is after 32 s of silence, or 4 s with a registrar. |
| Treat a copied witness as a missing one, and answer no IMAP. | No. A side that is restored while its peer is dead would need `resume`, which renumbers every folder. |
| Go by the data folder's inodes too. | No. Beside the real witness a copied folder is either found old, or is current. |
| Go by inode numbers. | No. ext4 gives a deleted file's number to the next, and some file systems change them at each mount. |

**A wrong guess:** that one new UIDVALIDITY was the end of it. Renumbering resets a folder's record, which forgot that the start had been weighed, so its next message cost another.

**Another:** that the time of day would do for the new UIDVALIDITY, as it does after `resume`. That went too far beyond the peer's counter, so CREATE was refused ([BV2](bugs/BV2-a-restored-machine-refused-new-folders.md)), and a RENAME still used the old counter. The counter skips instead, as UIDs do.
