# Numbering: facts first, numbers by agreement

*Written for the first design: odd and even UIDs, the read barrier and a home that always numbers are gone from [the second](second-design.md).*

## The problem
Clients cache a message under its folder's UIDVALIDITY and its UID, and ask only for UIDs at or above the last UIDNEXT that they saw.
Two servers that both take mail must never give one UID to two messages, and never add a UID below a UIDNEXT that was shown. Dovecot's
replicator numbers on arrival and repairs later; [history-checker.md](history-checker.md) has what our checker finds in it.

## Guesses that were wrong
A small model that explores every interleaving for one folder came before the code, and gave a counterexample to each of these.
It is not in this repository: the simulator has taken its place.

- *Odd and even numbers are enough.* They stop wrong messages, but a number that arrives below a shown UIDNEXT is never fetched.
- *A linked side may show its own numbers at once.* A client that hops to the peer a moment later drops that message.
- *Modseqs can be local.* A client's cached value from one side hides changes on the other.
- *Promote only what lies below the peer's UIDNEXT, as dsync does.* A client that visits both sides forgets a message that one of
  them lacks, and never asks for its number again.
- *One time-ordered change log will do.* It can't pull one account forward.
- *A higher epoch number means a newer disk.* A restored disk opens a higher one too.
- *Heartbeats prove that the peer works.* With its disk hung, the read barrier never lifts.

## What we chose
Facts merge in any order and carry no numbers. Views are agreed in rounds while linked, extended in lanes while apart, and joined by one
rule. [../ARCHITECTURE.md](../ARCHITECTURE.md) describes it. The model had whole states, one folder and no moves, so turning it into
deltas took the decisions below. They were reasoned, not measured; [simulator.md](simulator.md) has what testing then found in them.

**Home keeps no copy of the agreed view.** A verdict that never arrived has already changed home's view, and if the peer then served alone,
the peer's view must stand. The obvious answers are an undo record, or storing each verdict as a blob until it is acknowledged; both
double the writes of every round. Neither is needed. Whatever a lost verdict did follows from facts, which don't go back. So home withdraws
the numbers that only it issued and announces its other changes again, which is the promotion rule applied to one side.

**A report and a verdict are the same thing:** all that a side's views have above the agreed mark. Storing one twice changes nothing, so
nothing is ever resent in a special way, and a lost acknowledgement needs no rule.

**The mark is a modseq, not a flag.** Home's flag would outlive a verdict whose acknowledgement was lost, and cause a promotion that nobody
needed. A mark that lies below the peer's agreed modseq is known to be dealt with.

**An entry doesn't record which move placed it.** It stands while the message's fact names its folder, and once vanished it never
returns. So two clients that move a message to the same folder through a linked pair get one UID, not one and then another.

**The queues of dirty accounts are never exchanged.** That would put 400,000 names in the peer's memory. A side instead asks about each
account that it opens, until the peer says that it has joined all of its own. This costs a round trip for each account first touched during a catch-up.

**Only a conditional STORE is sent to home.** Sending every command there would make a linked pair exactly one server, but each command
would need a second, local path for when the link ends with it outstanding.

**A new UIDVALIDITY doesn't restart the UIDs.** Then a revived or renamed folder's views still merge by the one rule. Numbers start again only
when they run out or nobody knows what was shown, and the view's *era* records that.

**The same new name on both sides is the same folder.** Its id is a hash of the name, and while apart its UIDVALIDITY comes from a third,
shared lane, so no client notices the merge. The price: different folders can share that value, so a folder that was created apart takes a new
UIDVALIDITY the first time that it is renamed.

**Subscriptions belong to names,** not to folders as first designed, because IMAP lets a client subscribe to a name that doesn't exist.

**Twinbox adds no header to a delivery.** The MTA can add Return-Path, and the stored bytes are then exactly those received.

**A promotion doesn't move the horizon,** though we first meant it to. Lanes leave every other UID unused, so "every absent UID" is a
list as long as the folder, about 650 KB for 100,000 messages, for each client after each promotion. The join announces every number that
vanished on either side anyway, and the simulator's roaming caches stay right without it. For the same reason a folder remembers as many vanished
UIDs as it has messages, and at least a thousand.

## A merge of folders must not outrank a client
When two folders that were created under one name merge, the server moves the mail of one into the other. That move took a fresh stamp, and so beat a client's MOVE that home
had not yet heard of. A chaos run with a flood (seed 60340) saw the message come back, and then go with a DELETE of the folder. The simulator's judge had let such a message be anywhere;
now it must be where a client put it, or in that folder's twin.

The server's move now takes the old stamp plus one, and every real stamp is at least three above the last, so it can't tie even with a clock that is behind.

The same went for a RENAME of the losing folder: the new name never appeared, and its mail stayed under the old one. We knew that only from reading, and `tree_test.go` then showed it.
A low stamp is no help here, as a RENAME changes neither whether the folder exists nor where its mail is.

| option | |
| --- | --- |
| Never merge, and call the loser `NAME (conflict)`. | The least code. But a folder that is deleted and made again, while the peer files mail in it, would split in two. |
| Pass the RENAME on to the merged folder. | Two renames, one of each twin, become a race that one loses. Later renames need a rule too. |
| **Take the merge back.** | Chosen. The pair ends as if the RENAME had been heard first. |

So a message notes which folders a merge has taken it out of, until a client moves it, and a folder notes that it gave way. If it turns out to have been renamed, it is revived and that mail
goes back (`part` in `tree.go`). This reads all of the account's facts once. If it is the other twin that was renamed, the merged mail goes along, as it does when both sides have one folder.

The tests for this found four more faults of the kind, all fixed:
- The server's rename to `NAME (conflict)` took a fresh stamp, and undid a client's later RENAME.
- So did the revival of a folder, and undid a DELETE. That left an empty folder.
- A linked side that had both twins' facts, and no verdict yet, could DELETE the twin that it didn't show, with its mail.
- It would RENAME both, and the one that it showed could end as the conflict.
