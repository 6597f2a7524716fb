# A line of the log crosses as it was

**The problem.** A line named its message, and travelled with that message as it was when the line was sent. So an early line, such as one for `\Seen`, brought every later
change ahead of the lines between. A catch-up that broke off left the peer a state that its sender never had: `\Deleted` without the copy (RP10), mail in a folder
before the revocation (RP9), a new folder before the rename that freed its name (RP8). Copies that had been deleted never crossed, and each maker of a copy had to log its originals' deletions again. One forgot (LM9).

| option | |
| --- | --- |
| Mend each case: hold back `\Deleted`, send the access list with a move, send all folders of a name. | That had been the way so far. Reading found three more cases, and logging a deletion again was itself one: it put the deletion behind a later grant. |
| The peer shows nothing until it has the whole backlog. | Not built. A side whose peer dies in mid-catch-up would refuse the account, or hold any amount in memory. |
| Each line keeps its whole message, and all deleted mail crosses whose body is still there. | Built first, and given up with some twenty tests failing. The bin keeps nearly every body, so all deleted mail crossed. An old line said that a lost body was there. A late disk's first move rescued a copy that followed none of the next. |
| **Each line keeps only what clients can change. Deleted mail crosses only if later lines count on it.** | Chosen. |

## The rule
- A line keeps a `Version`: flags, and the stamps of moves. New mail's is empty. All else, such as whether the body is lost, is read from the record. A message's last line travels with the record itself, as before.
- A line about rights, a hold or a script keeps its note.
- A copy is *counted on*. If it is deleted before the peer has stored it, its tombstone keeps its last fact, and its lines cross in their turn. So is a message whose `\Deleted` was cleared, and the copy that a double was dropped for.
  That took out the lists of originals, their bound of 64, and the refusal of a longer chain.
- A proposal goes back to its sender as it came. It had the same flaw.
- Two accounts' logs still cross separately. A handoff names the last change to the target's folders or rights, and a side that is alone doesn't file it before that (CO3).

## Wrong guesses
- That only a copy which was itself copied need cross. COPY m, mark m, COPY m again, expunge the first copy: the mark then crosses with no copy ahead of it.
- That rules which act on a creation need nothing later. A restored copy and its original, both marked `\Deleted`, lost the mark, since each arrived without it.
  A creation now has its last state if that is in the same chunk. Across chunks the mark is still dropped, which keeps mail.
- That every state on the way is harmless. A removal of `\Deleted` goes along with the peer's move, and a mark doesn't. So a mark that was cleared and set again ended off, in 2 of 8,000 seeds. Such a line now says that the mark comes back.
- That a late disk's peer follows its log. It may have passed those lines as omissions (LO9), or run 1.1.0 (LO7). Such a disk now sends both states, and the peer chooses.
- That lines from before the upgrade could go on as they had, though the rule that protected them was gone (LO1, LO8).
- That a chunk's whole weight should count against the window (LM8). That left 128 KB in flight for mail with many keywords, and held up its verdict. It counts a 64th, so about 8 MB.

## What it costs
Flags and moves make longer lines. A copy that was made and deleted in one outage now crosses, and goes to the peer's bin.

## What is left
- Once a backlog has 8 MiB of scripts, a line keeps none over 32 KiB, or RENAMESCRIPT could fill the disk. If such a script has changed since, all scripts cross at that line as they are now, and can overtake a change of rights.
- A line keeps no keywords of a message that has more than a few. They then cross late, and never early. So do the flags of an original that is deleted later.
- An APPEND is no copy to the server. If a client replaces a draft twice in an outage, the middle one is left out.
- Lines that 1.1.0 logged travel with their messages as those were at the upgrade, and with their notes as those are now.
- A side that inherits a replaced machine's log passes each batch on as it stands at that batch's end.

## How it is checked
The simulator's check `Overtaken` runs 40 random commands on one side, sends the log a line at a time, and compares the peer's folders, rights and mail with what the sender had at each command's end.
Its comparison of the two ways to rebuild now allows for three traces of going through a log: the order of a message's flags, the most keywords that a folder has seen, and such copies in the bin.
