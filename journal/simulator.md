# The simulator

*Only [the mutations](#the-checks-can-fail), and what is marked so, were measured again under [the second design](second-design.md).*

## The problem
The model that came before the code (it is not in this repository) had one folder, whole states and no old disks.
The real rules work on deltas, through crashes, with folders
that are renamed and merged. Their bugs need five or six things to happen in one order, which whole processes reach too slowly and can't replay.

## What it is
`internal/lab/sim` runs two servers in one thread, on simulated time, disks and network. They run the real `ledger`, `merge` and `protocol`, timers included;
only the thin driver is the simulator's own, so `store` and `replica` are not covered, and a body is only there or not. Package `judge` imports only the
domain's words and checks every view that a client is shown. Each run ends by healing all faults, and the pair must converge and go idle.

```
go run ./cmd/twinlab sim --seeds 1000000    # `make test` plays 3,000
go run ./cmd/twinlab sim --replay SEED      # all that happened, message by message
make mutations                              # the tables below
```

At f4610c2, seeds 1 to 1,000,000 passed, in 351 s on 12 cores: 19.6 million deliveries, 9.9 million commands, 33 million reads, 2.7 million cuts,
951,000 crashes, 520,000 lost disks and 21,700 overrides. Three earlier runs of a million had 7, 3 and 7 failures, part of them bugs below and part
mistakes of the checks. As those seeds had guided the fixes, we played 300,000 new ones (from 2,000,001). One failed: the judge took a rebuild for over
while the stale side's word was still on the link, and so allowed the resupply no renumbering. It now waits for that. Bugs rarer than one in a million surely remain.

Each run leaves out about half the kinds of event, so that rare combinations get their turn. The same machinery plays the stories in
`internal/core/merge/testdata`.

## The last rounds
| commit | seeds | time | failed |
| --- | --- | --- | --- |
| a2b81bd | 1 to 1,000,000 | 699 s, on a busy machine | 83498: deleted mail came back |
| c96fff7 | the same | 361 s on 12 cores | none, but only because the judge excused that seed |
| 74bee96 | the same | 514 s on 12 cores of a busy machine | none, with no such excuse |
| abcc169, and again c2c2434 | the same | 44 to 73 s on each of eight machines with 8 cores | none, with a judge that holds a linked read to all that was acknowledged |
| f233aa5 | 1 to 400,000, and 200,000 from 91300000 | 389 s on 6 cores | none, with the act for twin folders below |
| ce8546a, [the second design](second-design.md#what-the-simulator-found) | 1 to 1,001,000 | under 11 minutes on 52 cores | four: three waits of over 0.6 s for a slow disk, and a sound link that ended |
| 3c0305f | 1 to 1,000,000 | under 3 minutes on 160 cores | none |
| the same | a million that had guided no fix, from 3,000,001 | the same | four: 3268261, where both marks were live after a rebuild, and [three that still fail](../docs/known-issues.md) |
| 0b18805, which mends 3268261 | 1 to 1,000,000 | the same | none |

The third had 20.2 million deliveries, 2.7 million cuts, 954,000 crashes and 746,000 lost disks. It has [the rules that keep such mail deleted](old-disks.md#when-two-promises-meet),
and the judge has lost both that excuse and an older one, for a retry that finds an empty disk. One check had to give: tombstones may now be left at the end, but only of
deliveries that were made before a rebuild was over, or within a retry window of that. The simulator works that out for itself, and doesn't go by the servers' marks.

A storm seldom outlasts the retry window with a replaced disk in hand. So one seed in eleven now has a second act, after its run has been checked (`unearth.go`): a disk is
replaced, its deliveries are retried and deleted, and much later it is put back. Fewer tombstones expire now, which changes a run's course, so that 83498 passes
proves little. With its expiry steps left as they were, it follows its old course up to the disk's return, and passes too. Failing seeds of 10,000, at 74bee96:

| without | failed | |
| --- | ---: | --- |
| lasting tombstones | 442 | deleted mail came back |
| marking what a rebuild finds | 151 | the same |
| marking for a window after it | 171 | the same |
| an end to that window | 5 | tombstones were not pruned |
| holding expiry while apart | 41 | deleted mail came back |

The last rule hides the lack of an older one, waiting for the peer before pruning, in all but 1 seed of 10,000. That mutation now takes out both.

Nor did a storm reach a command that races with [a merge of two folders](numbering.md#a-merge-of-folders-must-not-outrank-a-client). Another seed in eleven has a second act for that (`twins.go`), with links
that carry one side's words only. The judge now follows each RENAME too. Failing seeds of 10,000:

| without | failed | |
| --- | ---: | --- |
| a merge giving way to a MOVE | 18 | a change was undone |
| a merge giving way to a RENAME | 33 | a RENAME was undone (30) |
| the mail going back with it | 20 | a change was undone |
| a conflict giving way to a RENAME | 9 | a RENAME was undone |

As first written, that act kept its disks and link slow while it waited for the pair to settle, and three seeds of 400,000 (138931, 171249, 224907) missed the 30 s. Each had a flood of changes
and verdicts of one change, and did settle when given longer. The act now ends the slowness first, as the end of every run does. The 30 s are the same.

Two seeds in seven have a last act (`late.go`). In one, a disk or its machine turns up after restarts and rebuilds of either side. In the other, home's disk is lost with
a step of a move, and turns up after the move has been made again. The judge demands all that a late disk holds, and every run ends by comparing the two sides' facts.

## What it found
The rules had never run before. Of the first 3,000 seeds, 83 failed. These bugs needed no lost disk:

| bug | fix |
| --- | --- |
| Mail that was withdrawn at a join, in a folder that merged with its namesake in the same verdict, stayed in the hidden folder: **lost**. | c7aaa9c |
| A verdict put a message in a folder while the other side deleted it from its old one. If the link then broke, **deleted mail came back**. | 0ccebd3 |
| An entry whose message was deleted before it ever crossed stood for good, without a body. | 4eaa8e2 |
| A join took the later numbering and the higher UIDVALIDITY from different sides: **one number for two messages**. | f68256a |
| A side with a new folder's fact but no verdict invented a UIDVALIDITY, and two sides outbid each other. | f9f7f10, fa2db3b |
| A conditional STORE on a vanished number succeeded, so two clients could both win. | 97b0466 |
| Alone, mail for a folder that had just been created went to INBOX. A story found this one. | 48721fc |
| The repair of a lost entry left its message's old place behind. | c192dd7 |

These needed one:

| bug | fix |
| --- | --- |
| The rebuilt side emptied an account that its peer thought done, and the link broke: mail that had just crossed was **lost**. One seed in a million. | 656727b |
| Twice, home dropped the peer's report in silence, and both waited for good. | 2dba145, 3d9dc86 |
| A message that was moved out and back kept a number that the lost disk had shown as gone. | 802881b, 95ec73d |
| After a rollback that nobody could notice, a message got two numbers, and the digests agreed. | 7c749dd |

And these two or more:

| bug | fix |
| --- | --- |
| A half-rebuilt side resupplied its peer as if it were sound. | ef96805 |
| An account that neither disk remembered kept its UIDVALIDITYs, and QRESYNC clients kept its mail. | 1c276db, 4769a5e, 388963b |
| An unused account looked stale on a disk that had been rebuilt long before. | b11d624 |
| A folder that came from an old disk after the jump started again from UID 1. | e901607 |
| The second pass of a move between pairs could leave entries above UIDNEXT, or a message with no entry. | f4610c2 |

**What it missed.** It did find the move out and back, once in a million seeds, and we took that for a limit and excused it. `twinlab chaos`
then hit a plainer case. The judge had been counting every change that had not crossed as lost with its disk, even if the backup held it.
It now demands those, and the rule is in the table below. Lesson: each excuse in a checker needs a mutation that shows what is still checked.

**A false alarm** (92091311). The judge took a linked read as proof that all of that side's changes had crossed, even one that lay on a disk that had been taken out. When that disk turned up,
its MOVE beat later ones from a clock that was behind, and the judge called them undone. But neither side had known of the other's. Now it sees what the peer has stored. Only a change
that never crossed, and whose disk does turn up, counts as unknown in between. `facts-wrong-clock.txt` has both cases. With stamps that ignore the peer's, the old judge and the new fail the same 48 seeds of 60,000.

## With no sound disk
A third act (`gaps.go`) copies both machines three times, leaves the pair with no sound disk, and then puts copies back in any order, as disks or as replaced machines.
Its own judge (`judge/lineage.go`) demands that nothing is lost which a returned copy held, and that no copy revives mail. It excuses only a deletion that no copy given so far knows of.

## What it excuses
- While both sides serve a folder apart, neither knows the other's UIDNEXT.
- What only a lost disk held. That includes a move or a deletion, so the old number can come back, and a rename, so UIDVALIDITY can go back down.
- After a second loss during a rebuild, or an override: flag changes, moves and deletions may be undone, and any UIDVALIDITY may change.
  With a further loss on top, numbers are not checked.
- After a rollback that neither witness nor peer can know of, only convergence is checked. A peer that could have known must notice.
- After injected damage, numbers are not checked, but facts and convergence are.

An excuse for numbers or for a new UIDVALIDITY ends when the pair is at rest again. [The seeds after 1.3](checks/seeds-after-1.3.md#the-excuses-that-stay) has the limit that each stands for.

## The checks can fail
Each rule is taken out by an edit that `go build -overlay` applies, so the server has no switches. These are failing seeds of 10,000 under the second design, at 839e659.
Seed 7323 is not counted, as it then failed with no edit at all.

| without | failed | the first check to notice was most often |
| --- | ---: | --- |
| lanes | 2,112 | one number named two messages (2,109) |
| waiting for the verdict's ack | 504 | a message was renumbered without cause (326) |
| waiting for noticed facts | 323 | acknowledged mail is missing (285) |
| notices | 453 | acknowledged mail is missing (400) |
| a bid as a notice | 162 | acknowledged mail is missing (151) |
| waiting for the peer's queue | 65 | acknowledged mail is missing (63) |
| waiting for the last part of a join | 149 | acknowledged mail is missing (138). [One verdict in slices](large-accounts.md) has since replaced that rule. |
| lease held | 68 | acknowledged mail is missing (64) |
| lease given | 250 | acknowledged mail is missing (235) |
| raising the mark | 3,196 | a number appeared below a UIDNEXT that had been shown (1,821) |
| a live mark leading | 24 | a message was renumbered without cause (13). Since [a leader holds back](three-uids.md) for a peer that has shown, no seed needs this rule alone. Without both, 46 fail; without only the other, 9. |
| no yielding under a live mark | 294 | a message was renumbered without cause (162) |
| absorbing a mark | 35 | a message was renumbered without cause |
| handing over | 696 | a slow peer ended a link, or held up the healthy side (389) |
| going ahead | 869 | a slow peer ended a link, or held up the healthy side |
| overruling unshown numbers | 1,753 | digests differed without damage (1,736) |
| logging a withdrawal | 72 | acknowledged mail is missing (41) |
| promoting both sides | 853 | a client's cache is wrong after convergence |
| restamping | 190 | flags changed below a modseq that had been shown (182) |
| the jump | 535 | a counter went down (480) |
| waiting for the peer before pruning | 497 | digests differed without damage (301) |
| pinned tombstones | 319 | deleted mail came back (272) |
| pinned from after a rebuild | 148 | deleted mail came back |
| an end to that | 68 | logs or tombstones were not pruned |
| the witness's live mark | 249 | a counter went down (181) |
| an empty folder sparing the witness | 435 | UIDVALIDITY changed without cause (378) |
| no new pair beside old witnesses | 431 | an old disk went unnoticed by a peer that knew better |
| one jump for a declared loss | 463 | a message was renumbered without cause |
| passing on a replaced machine's mail | 909 | acknowledged mail is missing |
| stamps above all that were heard of | 20 | a side's records disagree with each other (10) |
| a merge giving way to a move | 59 | a change was undone (31) |
| rescuing moved mail | 213 | a deletion took mail that had been moved away |
| a tombstone's folder | 373 | deleted mail came back (371) |
| a tombstone's stamps | 12 | deleted mail came back |
| a stamp for each side | 14 | a deletion took mail that had been moved away |
| Deleted staying behind | 61 | `\Deleted` followed a message to another folder (59) |
| two new folders | 63 | a RENAME was undone |
| an end to the retry window | 854 | a repeat after the retry window was dropped |
| knowing the retry of a repeat | 734 | a message was doubled or invented |
| the window surviving a rebuild | 405 | a repeat after the retry window was dropped |
| the window surviving a move | 280 | a repeat after the retry window was dropped |
| a repeat that meets a tombstone | 168 | acknowledged mail is missing |
| a merge giving way to a rename | 18 | a RENAME was undone (15) |
| the mail going back with it | 9 | a change was undone |
| a conflict giving way to a rename | 5 | a RENAME was undone |
| the witness | 1,055 | the pair did not converge (551) |
| the peer's memory of a disk | 640 | an old disk went unnoticed by a peer that knew better |
| no expiry while apart | 12 | deleted mail came back |
| fsync before the ack | 1,226 | acknowledged mail is missing (862) |

The last two are the driver's rules, so those edits are to the simulator's driver. We had guessed that the jump and the witness's live mark would show as a wrong or a low UID, but a counter goes down first.

Seven rules were missed, or caught by a single seed. None is redundant: each now has a story in `internal/core/protocol/rare_test.go`, which fails without it. So the simulator is weak there.
Its judge allows a promotion whenever both sides have served, and any new UID while a message may be hidden. We think that its rebuilds seldom outlast a retry window.

| without | failed | in its story |
| --- | ---: | --- |
| no notice overtaken by a lease | 1 | acknowledged mail was not listed |
| a side that is alone leading | 0 | two messages were promoted for nothing |
| no second number before the join | 0 | a third UID for one break |
| withdrawing what a lost disk lacked | 1 | a withdrawn UID came back |
| an old disk keeping bodies that have not crossed | 1 | no fact named the only copy of a body |
| pinned from before a rebuild | 0 | a tombstone could expire |
| withdrawing what was moved back | 0 | a UID that was shown gone came back |

## Our promotion rule and dsync's
One folder takes mail on both sides, and 20 roaming clients that follow UIDNEXT read it ten times a second on each. "dsync" is our model of
its rule (one shared counter, numbers on arrival, a sync every 50 ms, promote what lies below the peer's UIDNEXT), not Dovecot itself.
"Low only" is our own code, promoting just what dsync would. An invalidation is a message that a side had shown coming back under another
number. One seed each, at 13ef94f.

| deliveries on each side | rule | messages | invalidations | worst for one message | numbers for two messages | wrong caches at the end |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 50/s, linked | ours | 1,780 | 0 | 0 | 0 | 0 |
| | dsync | 1,820 | 9,432 | 14 | 2,214 | 0 |
| 50/s, 10 s cut, read on one side | ours | 1,749 | 0 | 0 | 0 | 0 |
| | dsync | 1,801 | 5,425 | 11 | 0 | 0 |
| 50/s, 10 s cut, read on both | ours | 1,734 | 964 | 1 | 0 | 0 |
| | low only | 1,734 | 949 | 1 | 0 | 0 |
| | dsync | 1,820 | 9,025 | 9 | 925 | 0 |
| 1/s, 60 s cut, read on both | ours | 151 | 130 | 1 | 0 | 0 |
| | low only | 151 | 112 | 1 | 0 | 20 |
| | dsync | 151 | 127 | 1 | 63 | 19 |

On the busy folder dsync's rule cascades, and renumbers so much that the caches end up right. On a quiet one it doesn't, and they stay wrong.
Promoting everything cost 2 to 16% more invalidations than promoting the low numbers.

Under the second design, with lanes as blocks, our rows have 0, 0, 1,036 and 107 invalidations, at most one for a message, and no wrong cache. "Low only" halves those
(525 and 51), but leaves 18 and 20 caches of 20 wrong.

## Sixteen for each second apart
One idea was to start numbers issued alone at the agreed UIDNEXT plus 16 for each second apart. The measure is how often a client that
crosses between the sides during a cut fails to fetch mail that came since its last visit. It gets that mail at the join either way.

| deliveries on each side | as built | with the rule |
| --- | ---: | ---: |
| 0.1/s | 215 of 683 | 0 |
| 1/s | 478 of 1,365 | 2 |
| 50/s | 813 of 11,390 | 831 |

It works below 8 deliveries a second, in this best case: the edit gives both sides the same moment for the cut, where real ones would differ by
up to a lease time, or by a restart. It is not built in. Its price would be up to 2^22 UIDs from every folder that is read in a long outage.

**With lanes as blocks** the rule gains nothing, and the busy folder is worse: a client that crosses during the cut misses mail on 4,007 of 12,009 visits at 50/s, with the rule or without.
At 1/s it is 530 of 1,153 either way, and at 0.1/s 292 of 684, or 332 with the rule.

## Rare seeds
The first four were left unexplained at the end of the second design, and the rest came from fresh seeds, from 10,000,000 up. Each now has a story in `internal/core/protocol/seeds_test.go` or `machine_test.go`.

| seed | cause | fix |
| --- | --- | --- |
| 3003416 | A side that was apart had passed a message over for want of its body. The body then came with no word to that account, and nothing looked again. | Opening such a folder goes through the account's lacking bodies. |
| 3325595 | With two old disks, each side salvaged twice, as the peer's second message still said "stale". The follower had reported in between, and the verdict then agreed a folder that the leader had never seen. | Only the first word of an old disk counts. That also halves the work of a salvage. |
| 3611418 | A full window kept a durable fact back. When it opened, the fact left at once, but behind a message that waited for the slow side's own disk. The slow side held that time against its healthy peer, and went ahead. | A debt dates from when the peer can take the message. Fixing only that left a wait of 0.61 s: so the notice waits for it too. |
| 2312044 | A restored backup still listed a machine as replaced, which a later disk of its side had taken back. | A disk can't call a machine replaced that has met a later one of its own side. |
| 10030018 | The sides filed one retry in two folders. The follower stored a verdict that numbered it in the folder that loses, and no line of its log named that folder. Alone, it showed the message in both. | The merge logs that line. |
| 10301433 | A side served alone, and then learnt that its disk counted as old. Its sessions outlived the rebuild, and their UIDs addressed nothing: a STORE said OK and did nothing. | What it showed alone counts as promoted. |
| 10648529 | A verdict in parts first called a UID unshown, and then promoted. By then the follower, which had shown it, no longer knew which message it meant. | It notes that at the first word. |
| 10741783 | A side bid with the mark that a resupply would raise, and then needed none. No verdict ever had that mark, so a slow leader never handed over. | It raises the mark anyway. |
| 11091804 | An account moved away and back, which left its default folders with no stamps. A restored backup then undid a RENAME. | A move stamps those too. |
| 11327228 | The test was wrong. Both sides lost power without a word, and the judge was never told that their link had ended. So it counted two breaks as one. | It is told. |
| 11688166 | The leader had lost an entry to injected damage. The join read the disk, and so didn't take that number back. The verdict came from memory, and gave the follower both. | The verdict then comes from the disk too, and the digests differ. |
| 582 | An account came back with a lower UIDVALIDITY than the follower gave an empty one. The link ended in the middle of the verdict, and the follower reported its own. | Each part brings its UIDVALIDITY. |
| 11843961 | The test was wrong. A side may leave to the join what has crossed on its present link. The judge ended that when the peer crashed, though this side had yet to notice. | It goes by each side's own end of the link. |
