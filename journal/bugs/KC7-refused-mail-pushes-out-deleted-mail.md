# KC7: refused mail pushed deleted mail off both disks

**Partly fixed.** What is left has rank 2.

- **You see:** After one lost disk, `undelete` brings back nothing, and exits with 0.
- **When:** As the sides met, one was refusing a flood of large mail for an account's quota. It was 42% full afterwards, and status said OK. Then the other's disk was lost.
- **What to do:** Compare the two sides' `deleted mail` in status after a catch-up.
- **Found by:** an independent test of the core and LMTP. 1.1.0 has it too.
- **Showed:** with a `disk_budget` of 100 MiB, 500 MB of mail was refused for one account's quota. `undelete` then brought back none of another user's six messages, though all mail that was kept took 13% of the budget.
- **Cause:** a body is stored on both sides before its delivery is refused. Nothing tells the collector of it, so it stayed for an hour, or until space was low. `giveWay` counted those bytes, dropped deleted mail, and only then collected.
- **Fix:** `NeededExcess` collects first. Deleted mail gives way only for what is left of the excess that was measured before that pass. This covers garbage of any origin.
- **Not chosen:** a hint to the collector at each refusal would still race with `giveWay`, and miss other garbage. Just measuring again after the pass would count what a flood has added during it.
- **Cost:** one more pass of the collector for each round, on a disk that is over 75% full and has deleted mail. That mail gives way later by the length of the pass.
- **Left:** a body that is still on its way counts, and so does garbage under 2% of its segment. By reading, a side that catches up on deleted mail (`worthKeeping`) still goes by the plain excess, and may leave that mail on the peer's disk alone.
- **Test:** `TestBodiesThatNoMessageUsesGiveWayBeforeDeletedMail` (`stories/mail`).
- **Still open:** refused mail keeps deleted mail off a disk that has room, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by reading: `isCrowded` (internal/replication/deleted/copy.go) goes by the plain `Excess`, which counts garbage, and what was passed over is not asked for again. A lead: collect first, as `NeededExcess` does, and repeat a pass that left mail out once there is room. Its script in test/known is expected to fail.
