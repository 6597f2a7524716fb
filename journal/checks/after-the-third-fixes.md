# The promises, during the third fixes

Checked against [the frozen list](PROMISES.md) by someone who wrote none of the server, and changed none of it, with every node as its own process on one machine.
**No run lost, doubled or revived mail beyond the documents' limits, or gave one UID to two messages.** Two known bugs still break promises, R8 and R11. Two more were found, and 101206c has both:

- **D33:** after a lost disk, an import gives the source's new mail other UIDs, and leaves out its deletions and flag changes. That is [J14](../bugs/J14-a-lost-disk-put-folders-in-use.md), which is now partly fixed.
- **D36:** after a side has recovered from damaged metadata, status gives its mail on one disk the age of the recovery. So that is too young, and the 60 s begin again. The count is right.
  `Ledger.Recover` appends the saved changes with the present time. It was being fixed as G8 when this was written, and no run here has that fix.

Fixes were still arriving, so each run names its commit. The 32 cores were shared, and the load average is given as at each run's start and end. At such loads a wait that held says more than one that broke.
Data was on a tmpfs, or on ext4 on a loop device over it. Every run is below, and no seed was run twice.

## The recorder
*Frozen* is the checker as it was at 101206c, and *tree* is `test/check`. *Operator* is that with [`-operator`](../../test/check/README.md#with-an-operator), which was written for this check.
*Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`. *Default* is every fault that needs no root, as far as three minutes go.

| seed | checker | commit | machine's load | load and faults | result |
| --- | --- | --- | --- | --- | --- |
| 701 | frozen | 2fa5c33 | 15-58 | `all` | **D9** (1), **D16** (27): R11, R8 |
| 702 | tree | 2fa5c33 | 15-55 | `all` | **D16** (21): R8 |
| 705 | frozen | 2fa5c33 | 58-69 | fast; `withdraw,flap` | held |
| 706 | tree | 2fa5c33 | 55-62 | `starve` | held |
| 709 | frozen | 2fa5c33 | 69-74 | bulk; default | held |
| 710 | tree | 2fa5c33 | 62-81 | bulk; default | **D25** (1): the relay |
| 713 | frozen | 2fa5c33 | 74-98 | default | **D9** (1), **D16** (10): R11, R8 |
| 714 | tree | 2fa5c33 | 81-73 | fast; `withdraw,flap` | held |
| 720 | tree | 2fa5c33 | 72-58 | `bodies` | held |
| 721 | operator | 2fa5c33 | 86-78 | `none` | **D29** (12), **D32** (4), **D36** (4): the judges' own |
| 722 | operator | 2fa5c33 | 68-60 | `cut,kill,silence,stop,kill-apart,pause` | **D29** (1): the judge's own |
| 723 | operator | 2fa5c33 | 63-89 | 1 s lease; lost, old and damaged disks | **D29** (2), **D33** (26): the judge's own; J14 |
| 724 | operator | 2fa5c33 | 63-104 | `all` | **D9** (1), **D33** (48), **D36** (17): R11; J14; 2 the judge's own, 15 the age |
| 725 | operator | 2fa5c33 | 87-81 | 1 s lease; `new-machine` | **D33** (6): J14 |
| 726 | operator | 2fa5c33 | 87-100 | 1 s lease; `metadata,bodies,kill-both,kill-linking,withdraw,flap` | **D38** (6): the judge's own |
| 727 | variant | 2fa5c33 | 82-145 | `starve` | **D16** (10): limit 4 |
| 728 | variant | 2fa5c33 | 82-148 | `starve` | **D16** (15): limit 4 |
| 745 | variant | 2fa5c33 | 136-148 | `starve` | **D16** (5): limit 4; stopped early, as POP3 still used both sides |
| 746 | variant | 2fa5c33 | 151-99 | `starve` | held |
| 747 | variant | 2fa5c33 | 105-95 | `one-then-both,stalled-silence` | **D16** (49): the stopped side |
| 748 | variant | 2fa5c33 | 97-189 | `starve` | held |
| 749 | operator | 2fa5c33 | 177-139 | `blocked-log,kill` | held |
| 760 | operator | 101206c | 110-115 | 1 s lease; `cut,kill,restored,old-disk,kill-apart,metadata,hung-disk` | **D12** (2), **D14** (5), **D32** (1), **D33** (25), **D36** (8): old bugs, J14 and the age |
| 761 | operator | 410cab6 | 132-96 | 1 s lease; `empty-disk,old-disk,new-machine,restored,kill` | **D33** (14): what is left of J14 |
| 773 | operator | 5755b5f | 274-238 | 1 s lease; `restored` | **D33** (6): J14 |
| 801 | frozen | ea2332d | 96-116 | `all` | **D16** (8): R8 |
| 802 | frozen | ea2332d | 116-115 | fast; `withdraw,flap` | held |
| 803 | frozen | ea2332d | 115-78 | bulk; default | held |
| 804 | frozen | ea2332d | 78-98 | default | **D16** (19): R8 |
| 805 | tree | ea2332d | 98-132 | fast; `withdraw,flap,kill-linking,restored` | held |
| 806 | tree | ea2332d | 132-104 | bulk; default | held |
| 811 | tree | ea2332d | 96-114 | `all` | **D9** (3), **D16** (19): R11, R8 |
| 821 | operator | ea2332d | 96-121 | `all` | **D16** (11), **D33** (40): R8, J14 |
| 822 | operator | ea2332d | 121-78 | 1 s lease; lost, old and damaged disks | **D33** (44), **D36** (15): J14, the age |
| 823 | operator | ea2332d | 78-139 | 1 s lease; cuts, kills, power | **D5** (1): the judge's own |
| 824 | operator | ea2332d | 139-139 | 66 s; `long-cut` | held |
| 825 | operator | ea2332d | 139-126 | `cut,silence,kill` | held |
| 834 | tree | ea2332d | 63-150 | `bodies,starve` | **D16** (10): limit 4 |
| 901 | frozen | 5755b5f | 105-82 | `all` | **D9** (1), **D16** (15): R11, R8 |
| 902 | frozen | 5755b5f | 82-72 | fast; `withdraw,flap` | held |
| 903 | frozen | 5755b5f | 72-85 | bulk; default | held |
| 904 | frozen | 5755b5f | 85-279 | default | **D16** (8): R8 |
| 905 | tree | 5755b5f | 279-200 | fast; `withdraw,flap,kill-linking,restored` | held |
| 906 | tree | 5755b5f | 200-114 | bulk; default | held |
| 911 | tree | 5755b5f | 105-79 | `all` | **D9** (4): R11 |
| 921 | operator | 5755b5f | 105-72 | `all` | **D9** (4), **D16** (1), **D33** (54): R11, R8, J14 |
| 922 | operator | 5755b5f | 72-86 | 1 s lease; lost, old and damaged disks | **D32** (1), **D33** (48): the recorder's own; J14 |
| 923 | operator | 5755b5f | 86-265 | 1 s lease; cuts, kills, power | held |
| 924 | operator | 5755b5f | 265-243 | 66 s; `long-cut` | held |
| 925 | operator | 5755b5f | 243-186 | `cut,silence,kill` | **D9** (3): R11 |
| 934 | tree | 5755b5f | 108-265 | `bodies,starve` | **D16** (4): limit 4 |

- **R8:** each of those waits, of 3 to 4 s, was in a `two-silences` round. **R11:** each of those messages (but for 925's, which were not timed) was made within 80 ms before a break, or in the first 0.2 s of a one-way silence, and had three UIDs.
- **D25 in 710** is the relay's 16 KiB packets with a lease of 500 ms, as in [the last check](after-the-second-fixes.md).
- **The new judges were wrong seven times,** and were corrected: a mistake in what `restore account` should bring back, and one in the words of a refusal (721);
  sessions outlive a rename by half a second, and no time is promised (721 to 723); a body that had gone with a disk was looked for in the next round (724);
  a server that is stopping answers the guesses that it has already checked without the last of their second (726); `twinbox mail` had deleted half of a MULTIAPPEND before anybody listed it (823);
  and two of the recorder's backups met, so one was rightly refused (922).
- **`-doctor`** caught all 69 lies in the records of 722, 825 and 925. 44 of them are for the new judges. On 101206c (760) those judges find real breaches too.

## `twinlab chaos`
| `--faults` | seed (commit, load) |
| --- | --- |
| `all --timing`, each once | 703 (2fa5c33, 15-67), 812 (ea2332d, 114-86), 912 (5755b5f, 79-85) |
| `all --timing --flood 200`, each once | 707 (2fa5c33, 67-71), 813 (ea2332d, 86-102), 913 (5755b5f, 85-147) **FAILED** |
| lost, old and damaged disks and replaced machines, `--flood 100` | 715 (2fa5c33, 83-100), 814 (ea2332d, 102-102), 914 (5755b5f, 147-125) |

**913 broke D16** ten times, and nothing else. The longest wait was 8.5 s. The five that it printed were in a flooded account: by the times, one while b was a new machine, two on b after a crash in its rebuild, and two (1.2 s, where 1 s is allowed) while b was stopped.
The machine's load was rising to 280 during the last four, though the run noted no stall of its own. **They were not traced,** so this needs a quiet machine. In the other runs with `--timing` no wait reached 3 s. Without it, 715 had one of 4.0 s, in a run in which the machine stalled four times. It was not traced.

## A fleet: all held
Two pairs, with the earlier checks' drivers, which are not in the tree. They don't judge D15 or D16, as one connection in eight goes to the wrong pair on purpose.

| driver | seed (commit, load) |
| --- | --- |
| moves with an alias, a script, a shared group and cancels | 704 (2fa5c33, 15-60), 771 (6256273, 239-140), 831 (ea2332d, 96-134), 931 (5755b5f, 105-77) |
| moves beside lost, old and restored disks | 708 (2fa5c33, 60-58), 772 (6256273, 239-148), 833 (ea2332d, 113-63), 933 (5755b5f, 70-108) |
| moves with an alias, a script, a shared group and cancels; only kills | 712 (2fa5c33, 58-69), 832 (ea2332d, 134-113), 932 (5755b5f, 77-70) |

The runs with an alias and a script made 846 moves under 236 faults, with 19,031 filtered deliveries and 19,905 MOVEs between accounts. 21 redirects went twice. The eight of 831 were looked at: each message had been delivered to both sides while they were apart, which D26 allows.

## `twinlab scenario`
Besides `silence` (711, 730 to 741 and 750 to 755 on 2fa5c33; 815 on ea2332d, 915 on 5755b5f), these passed: `restart` 835 (ea2332d), `backlog` 836 (ea2332d), `restart` 935 (5755b5f), `backlog` 936 (5755b5f).
In 836 the owner of the large account waited 14.6 s for its own records ([behind]).

## Three loose ends
### Waits of 3 to 5 s beside a starved side: limit 4
`starve` lets one side run for a tenth of the time just as a partition with a flood ends. Only rounds that starve a, on which the flooded account's clients at b then wait, went over 3 s. Variants of the recorder, on 2fa5c33:

| what the starved side did while apart | seeds | rounds with a starved | over 3 s | longest |
| --- | --- | --- | --- | --- |
| Took a flood, and served clients. | 706, 727 | 13 | 4 | 4.4 s |
| Took a little mail, and showed it to sessions in IDLE. | 728 | 7 | 2 | 4.3 s |
| Took a little mail, and had no clients. | 748 | 12 | 0 | 2.4 s |
| Nothing. | 746 | 12 | 0 | 2.2 s |

So b's clients wait that long only where the slow peer has shown UIDs in their account that b has yet to store. That is [limit 4](../../docs/limits.md#4-a-side-that-is-behind-needs-its-peer) to the letter, and D16's [behind].
No delivery waited over 1 s. But a few UIDs are enough, and the wait then grows with b's own flood. Once, an account with no flood waited 3.1 s. The longest was 5.3 s (834). **Neither checker excuses these waits,** and that was left so.

### `scenario silence` once took 3.3 s: not seen again
That run's record was not kept. 21 runs at loads of 71 and more, six of them at a lower priority, had longest waits of 2.0 to 2.2 s. The likely cause is `lease.wake`: a side that is itself held up for over a second waits a whole lease again.
Stopping the waiting side for 1.2 s as a silence began gave 3.25 to 3.36 s in seven rounds of eight (747). Such a side is not healthy, but the scenario can't see that the machine has done it.
A silence one way and then both ways, which may cost up to 3.25 s by [the reprieve](../starved-links.md), took at most 2.9 s in eight rounds.

### The doctor's lie about D9: tightened
Any round with damaged bodies excused any new UID. The recorder now notes which messages' records the damage hit, and only those are excused, and only if the peer may have been out of reach. The same narrows which mail a side may hide.
720 held under that, and both lies were caught in each of four such rounds. In three of those the lie about D15 was missed, and in one that about D16.
They falsify the first 60 answers that failed or were slow, and those are likely all to have been the damaged side's.

## Promise by promise
| promise | result |
| --- | --- |
| B1, B3-B10, B13, D1-D8, D10-D15, D18, D19, D21-D23, D30 | Held in every run. B13 only as to mail that reappears. |
| B2, D17 | Held. No run had the huge promotion that breaks them (N1). |
| B11, D9 | **Broken** (R11). No cascade was seen. |
| D16 | **Broken** by two silences (R8), and in 913 on an overloaded machine. |
| D25 | Held with the default lease, also while the key changed and while a log was blocked. |
| D24, D26, D27, D31, D34 | Held as far as tested: quota usage; filing and redirects; moves between accounts and revocations; empty, old, restored and replaced disks; moves between pairs, also beside lost disks. |
| D29 | Held on a lone pair, for commands on one side at a time, linked or apart. A name got a new owner only once both sides knew of the removal. |
| D32 | Held. Each backup that exited with 0 was restored and read: one moment, with all that its side had to have. `restore account` brought mail back once, and no rights. Restored sides handed over what only the backup had. |
| D33 | **Broken** for imports after a lost disk (J14), though none lost or doubled a message, or undid a deletion made here. Imports held under every other fault, and exports under all. The source was a Twinbox. No upgrade was run. |
| D35 | Held: `twinbox mail`, `--dry-run`, autoexpunge and the Junk hook. `inspect` was not run, and no clock was wrong. |
| D36 | **Broken** for the age after a recovery. Held otherwise: the count, critical after 60 s, `/readyz`, the mail log, a blocked log, a bad configuration, and "safe" against both sides' files (a busy pair says that seldom: 18 times in 821). No router. |
| D37 | Held for passwords, other identities, shared folders without rights, and `allow_nets`. Tokens, master users, `allow` and passwords without TLS were not tried. |
| D38 | Held for volleys at one name, whose owner got in meanwhile. |
| D39 | Held only as to input over the limits, idle strangers and memory. The p99 was not measured, and N3 breaks it. |
| D40 | Held: TLS 1.2, a stranger and a server with another key got nothing; nothing crossed in clear; constant rotation ended no link. Routers were not tried. |
| D41 | Held: the admin port with no token, a wrong one, a monitor's and another pair's; a foreign `Host`; the audit log; secrets in logs; private files. The console was not tried. |
| B12, D20, D28 | Touched only: the scenarios' backlogs; clients that act by old UIDs; names in use that never bounced. |

Most of the README's other known issues were not aimed at. They stand.
**Not run:** the benchmarks, the simulator, a pair of mixed versions, databases of accounts, an operator in a fleet, and most scenarios. Nothing after 5755b5f was in a run of the recorder.

## Again, on b60b660
One of the authors repeated the same runs unchanged, with seeds from 1001, at a load of 8 to 20. That commit has all of the third fixes but the last two repairs of Q6, and Q14's.

| runs | result |
| --- | --- |
| The frozen checker: all faults (1001), and its three loads (1002-1004) | Held, but for R11 once in 1004. |
| `test/check`: 1005, 1006, 1011, 1034 | R11 twice in 1011. D25 once in 1006, in a slow join with a lease of 500 ms, which looks like the relay's effect above. |
| `test/check -operator`: 1021-1025 | R11 once in 1021. D33 in 1021 and 1022, from the first lost disk on (J14). D29 three times in 1022, which is new: [Q14](../bugs/Q14-a-session-outlived-a-rename.md). D36 held. |
| `twinlab chaos`: all faults with `--timing`, without and with a flood (1012, 1013), and lost disks (1014) | Held. The long waits of 913 did not come again. |
| `twinlab scenario` `silence`, `restart` and `backlog` | Held. The longest wait was 2.0 s. |
| The fleet: 1031-1033 | Held, but for availability, which those runs don't judge. |
| The doctor, on 1025 | 68 lies were caught. **Those about D15 and D16 were not**, and that was not traced. |

In the last five rounds of 1022 the imported account also had up to 65 messages more than its source. That would be J14's other remainder, as many disks were lost in that run; it was not traced.
Also on b60b660: the review's tests, of which 165 pass and five are known to fail (P4, R8, R11, U3's second, Y4), and the upgrade test from 101206c, which passed. On 2fa5c33, 300,000 fresh seeds from 710000001 held.
