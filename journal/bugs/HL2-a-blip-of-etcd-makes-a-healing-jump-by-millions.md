# HL2: a blip of etcd makes a healing jump by millions

**Partly fixed.** What is left has rank 2. Found by storms of faults on real hosts: 3 of the first 48 ended with a gap of 33 million UIDs, over which Horde's client can't sync.

- **You see:** New mail has UIDs above 33 million, which some webmail can't sync.
- **When:** The registrar was restored from a copy, and a machine was lost before the pair had been safe again. It was shown with a stand-in as the registrar, and not with etcd.
- **What to do:** Run [`twinbox renumber`](../../docs/daily.md#close-a-wide-gap-in-uids).
- **How it shows:** etcd restarts, or the survivor loses its way there, just as a new side is seated or the old one declared gone.
- **Cause:** the survivor gave its registrar 2 s, and then made the wide jump. That suits an operator who is waiting, and not a healer.
- **Fix:** on a fleet's hosts a silent fence is not stored for five minutes (`Limits.Insist`). The meeting or the declaration is refused, and tried again. To the rules that is only a slow registrar, so none has changed.
- **Rejected:** a longer wait for one answer, as each hello waits behind it, the old peer's too. No limit at all, which would leave mail on one disk for as long as etcd is away.
- **Left:** the jump is still wide if the registrar has been restored from a snapshot, and the pair loses a side before it has been safe again. The wait is itself [HL4](HL4-an-old-disk-waits-five-minutes-for-a-silent-directory.md).
- **Test:** `TestASideThatInsistsWaitsAWhileForASilentRegistrar`, and `TestHealingInAStorm`.
- **Still open:** after a restore of the registrar, a lost machine leaves a gap of 33 million UIDs, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: a restored registrar may lack raises, so it vouches for nothing. A lead: what it has forgotten only the lost side knew. That may be the proof of a limit. Its script in test/known is expected to fail.
