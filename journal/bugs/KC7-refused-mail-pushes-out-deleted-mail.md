# KC7: refused mail pushed deleted mail off both disks

**Fixed.**

- **Found by:** an independent test of the core and LMTP. 1.1.0 has it too.
- **Showed:** with a `disk_budget` of 100 MiB, 500 MB of mail was refused for one account's quota. `undelete` then brought back none of another user's six messages, though all mail that was kept took 13% of the budget.
- **Cause:** a body is stored on both sides before its delivery is refused. Nothing tells the collector of it, so it stayed for an hour, or until space was low. `giveWay` counted those bytes, dropped deleted mail, and only then collected.
- **Fix:** `NeededExcess` collects first. Deleted mail gives way only for what is left of the excess that was measured before that pass. This covers garbage of any origin.
- **Not chosen:** a hint to the collector at each refusal would still race with `giveWay`, and miss other garbage. Just measuring again after the pass would count what a flood has added during it.
- **Cost:** one more pass of the collector for each round, on a disk that is over 75% full and has deleted mail. That mail gives way later by the length of the pass.
- **Test:** `TestBodiesThatNoMessageUsesGiveWayBeforeDeletedMail` (`stories/mail`).

## What was left
Found by [a trial of the known faults](../checks/known-faults-tried.md), on real processes.

- **Showed:** a side that was refusing a flood as the sides met copied none of its peer's deleted mail, and status said OK.
- **Cause:** the catch-up went by the plain `Excess`, which counts garbage, and what it passes over is not asked for again.
- **Fix:** `crowding` (internal/replication/deleted) collects first, for a catch-up and for a replaced machine's offer.
- **Not chosen:** copying whatever the disk's state, and letting the keeper drop it. A crowded disk would pull a whole bin, and might defer mail for it.
- **Cost:** on a disk over 75% full, copying waits for a pass of the collector. If that leaves it crowded, the answer stands for a minute. It was not timed.
- **Left:** a body that is still on its way counts, and so does garbage under 2% of its segment. A disk that is truly crowded is [RC6](RC6-deleted-mail-was-kept-on-one-disk.md).
- **Test:** `TestBodiesThatNoMessageUsesKeepNoDeletedMailFromCrossing`.
