# HL2: a blip of etcd makes a healing jump by millions

**A limit.** It is fixed for a registrar that is silent. One that has been restored still costs a wide jump. Found by storms of faults on real hosts: 3 of the first 48 ended with a gap of 33 million UIDs, over which Horde's client can't sync.

- **How it shows:** etcd restarts, or the survivor loses its way there, just as a new side is seated or the old one declared gone.
- **Cause:** the survivor gave its registrar 2 s, and then made the wide jump. That suits an operator who is waiting, and not a healer.
- **Fix:** on a fleet's hosts a silent fence is not stored for five minutes (`Limits.Insist`). The meeting or the declaration is refused, and tried again. To the rules that is only a slow registrar, so none has changed.
- **Rejected:** a longer wait for one answer, as each hello waits behind it, the old peer's too. No limit at all, which would leave mail on one disk for as long as etcd is away.
- **Left:** the jump is still wide if the registrar has been restored from a snapshot, and the pair loses a side before it has been safe again. The wait is itself [HL4](HL4-an-old-disk-waits-five-minutes-for-a-silent-directory.md).
- **Test:** `TestASideThatInsistsWaitsAWhileForASilentRegistrar`, and `TestHealingInAStorm`.
- **Proof of what is left:** after a restore the registrar may have forgotten a raise that it gave the lost side, and only those two knew of it. The survivor sees the same whether there was one or not. A small jump would then use UIDs again (B5), so it must jump past any raise, or give every folder a new UIDVALIDITY, which `twinbox renumber` lets the operator choose. [A trial of the known faults](../checks/known-faults-tried.md) has shown it on real processes.
