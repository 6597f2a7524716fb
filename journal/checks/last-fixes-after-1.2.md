# The last fixes after 1.2

A short independent reading of 7b60c2cd. The trials were stories on the fake clock and tests of the core, not real processes, except where it says so.
It found [LR1](../bugs/LR1-mail-that-both-sides-restored-met-a-guest.md), which is fixed, and [LR2](../bugs/LR2-a-folder-wiped-while-it-is-read-ends-the-alarm.md), which is open.

## The fixes
| fix | tried | verdict |
| --- | --- | --- |
| RA3, the narrower shield | Both sides restore one message, to nine pairs of folders, and one has shared a folder. | **It could leak: LR1.** |
| PC4, the alarm | The stand-in's folder is wiped in a restart, before the first link and during the reading. | The alarm stays in the first case. **It ends in the second, with the mail lost: LR2.** |
| PC3, `AwaitDeleted` | A damaged deleted body, failing reads of bodies, and a minute of steady deletions, each with a legal hold and without. | The streams were dropped within a minute in each case. |
| RS8, a drill's stream | A drill that restarts 40 times. Then ten more lost disks of its machine, with the witness and without, or of its reader. | Held: its deletion never got in. |
| RG1, a renamed import | Two renames. The old name taken by another folder, which is then renamed or deleted. | Held. |
| SJ1, a declarer's withdrawals | Only read. | Nothing new. A full witness doesn't stop the withdrawal, as its page says. |

**Can a stuck peer fill the folder?** By reading, yes: the wait has no end, and one account whose copy keeps failing holds every stream of that side. No trial got a peer stuck.
That is the safe way to fail, as the stream is that mail's second copy. The peer's status counts its deleted mail as owed meanwhile, and a full folder shows in status too.

## The changed checks
None was changed here. The gaps below were found by reading, and none is known to hide a fault.

| check | verdict |
| --- | --- |
| test/layout, on who may name an account's layers | Looser, as the new seams need, and it confines four more types. It goes by names, so `internal/node` could reach the rules through its `replica.Inside` unnoticed. The three exempt files may export any layer. Checking by types would close the first gap. |
| test/check's G1, with 2,048 more UIDs | Right: the runbook promises just that, and the next UID can be rounded twice. **But it also allows a quarter more if a side may have started alone, which the runbook's table doesn't say.** With a stand-in, a round with a stall has no check of the gap at all. |
| The simulator's outage act | Stricter than before. It now leaves verdicts on their way at a declarer, except in SJ1's open case, which has its own test. It still spares a declarer's witness while the registrar is silent, which hides a limit. |
| Its excuse of a new UIDVALIDITY | Stricter: a second outrun is caught for each folder, not only the last. **Not as strict as it could be:** one outrun marks the folder as churned for the rest of the run, which excuses any later UIDVALIDITY there. It should excuse one. |
| Its witness, which keeps withdrawals | Like the store's: kept through a meeting, and emptied when it is clear. It is never full, so no seed tries that case. |
| test/dovecot, with a list in its README | As strict. A script still names the exact responses, and each listed reason is used by one. Nothing checks that last point, and moving a row out of the manual needs no change to the test. |

## test/formats and the date
It doesn't depend on it. Its servers keep deleted mail for 100 years, and it repeats no delivery. It passed on real processes that were built with `time.Now` 400 days ahead, by an overlay of Go's `time` package.
