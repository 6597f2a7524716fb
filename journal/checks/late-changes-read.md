# Late changes, and the checks and promises that changed, read

A second reading of what came last before 9c2fc66f. Nothing was found that loses mail. All of it was only read, but for HL4's story and the tests of SL1 and of another history.

## Found
- [HL4](../bugs/HL4-an-old-disk-waits-five-minutes-for-a-silent-directory.md): the cure of HL2 breaks the promise of 60 s for an old disk. It is open.
- test/behaviour.md and KN7's page still said that every copy of the directory is compared whole.

## The changes
| commit | |
| --- | --- |
| 5a07db51, 3af4404c | A seal cuts only beyond the last page that has a record, once no more can be placed. A failed write closes the file first. Backups and seeds take a length after the seal, and neither links a live file. A power cut can only bring the spare room back. |
| 1cf10867 | Accounts, places and orders are still compared whole. A pair's record changes only by a write, and a lost write shows among the last 16. So KN7 and the healer's rules for a restore hold. **The gap:** a restore with no bump, to the same term, where each history has deleted as many different keys and written none. Hosts, wishes, badges, settings and removals are compared so too, and not only keys and addresses. |
| f4511290 | Only bodies that are in use or kept come back, so nothing erased does. A 1.2.0 peer passes over the note's new field. |
| 5e9dfbe9 | A side reads the last stand-in before it leaves it, and only `host lost` gives up one that is unread. |
| 14fc64fc | The wait is a lease at most, so a copy still lacks slips behind a backlog, as its comment says. |
| 20228d98 | See HL4. A declaration that is repeated less often than every five minutes never goes ahead while etcd is away. |
| a0940478 | Sound. |

## The checks that lost lines since 5f338f19
Those of flag pages, and those that another page here has read, are left out. No limit in test/layout was raised, and test/check and .ci are unchanged.

| | as strict? |
| --- | --- |
| seeding's `window_test.go` | Yes. Its line now says what has arrived, and the limits are the same. |
| `replace`, in stories/uids | Yes for every older story, as `insist` is 0 there. The time that it allows the new one hid HL4. |
| the simulator's `draftFor` | Yes. The peer never answers in time, so it seats all that it did. It does not simulate TC2's refusal. |
| TC2's test | Stricter: the same body, no longer expected to fail. |
| healsim's `Needless`, 5598a9e1 | Narrower, and rightly: the lodged mail may be the former machine's. |
| the same, cf5a0853 | **A little looser than it need be.** After a restore it excuses any declaration by a side that has ever declared, and not only the same one again. `BothGone` still holds. |
| healsim's lost plans, 5ffc51bc | Yes. The chance is the same, but each seed now plays another storm. |
| 7c49f19b | Stricter than the commit before. Looser than 5f338f19 by one UID, for a filed slip. |
| the simulator's ten mutations and two counts of proposals | Gone with proposals. Slips have their own. |
| `TestASecondResumeOutlastsALostDisksStream` | Gone with the advice that it tested. TC1's own test now passes. |
| `TestAReturnedProposal...` | Yes. Its successor checks after each line. |
| `TestTheSecondCopyShrinks...`, `TestEachBenchmarkRuns`, the ring's tests, the Makefile | Yes. `TestHealing` runs with the timed tests. |

## The promises that got weaker
docs/promises.md is unchanged.

| | |
| --- | --- |
| An answer may come before the UID, and mail behind a backlog may be seen under three. | The price of [slips](../slips.md#uids-after-a-fault), which were accepted if no more is renumbered: 34.9 and 35.1 for each fault. That run would not show this case. `renumbering` holds as it is worded. |
| A side starts without a volume, and a failed sync there ends only that file. Backups and erasures wait meanwhile. | Meant: [a volume may die](../a-volume-may-die.md). |
| New mail reaches a volume that seeks within 5 s, and not 100 ms. | A described behaviour, and no promise. The mail is synced in the ring. |
| Modseqs skip after a torn write. | It replaces a wrong answer (RN6). |
| Sides converge within 60 s. | Not meant: HL4. |

## The last changes, up to e67adc97
These were only read.

| | |
| --- | --- |
| ea45f7fd | As strict: the same minute, and 2,048 changes must still be left. The case that it now avoids, a body that finds the window full, has no slip and is not tested there. It narrows a race, and doesn't remove it. |
| 4cb522bf | As strict: it only waits before it places a pair. The cause is a guess, and a pair placed while a pulse has lapsed no longer comes up by chance. |
| b32d7019 | As strict. It now tests the product's own link. |
| `--trust-old-servers` in `TestServersOfTheLastReleaseWorkBehindARouter` | The same checks, for what is now an option. `TestAServerThatProvesNothingGetsNoPassword` has the default. |
| 36f210d6 | Sound, and its test is stricter. The 60 s count from when the refill is first seen, and begin again at a restart. |
| `isUnchecked`, b34de13f | Sound: it only adds a warning. It is silent until a first try has ended. As no disk records a reading, it may warn of a stand-in that an earlier run has read. |
| 022dac8f | As strict. The four flags are lists of addresses, the wait only gains a condition, and the names now include `seat`. |
| 46275537 | As strict: it looks in more files of the same side, by the same rule. |

4fcb3602 had a second reader too: it only adds a wait before the fault, and its limit of no letter stands.
