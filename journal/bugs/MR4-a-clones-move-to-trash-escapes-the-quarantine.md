# MR4: What a clone has deleted from a shared folder by way of Trash escapes the quarantine, and status says OK

**Open.** Rank 2. Found by an independent test of the changed merge and rebuild, at 083610a4.

- **Promise:** B1, and replace-a-disk.md: "What it has deleted then waits in quarantine." It is what L70's fix left. It takes a fault and a slip.
- **Shows:** on a clone, a guest moves the owner's message to the guest's own Trash, and empties that. The clone then gets in as in L70. The message is in no folder and no quarantine of either account. Status says OK, and the owner's `undelete` brings back nothing. Only the guest's bin has it, until that expires. If the guest expunges it in place, it is kept.
- **Cause:** `endangeredBy` (merge/quarantine.go) passes over each tombstone that is `HandedOff`, as if the mail were in the other account. But the clone has ended that handoff and deleted its copy, so both cross only as tombstones. The guest's account never had the message in production, so nothing is endangered there.
- **1.1.0:** has it too.
- **Idea:** quarantine a `HandedOff` message too, unless the account that it went to has its copy alive. `Release` would then have to ask that account, or it would double a true move.
