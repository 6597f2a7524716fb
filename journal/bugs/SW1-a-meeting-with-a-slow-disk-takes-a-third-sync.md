# SW1: after a split brain with a slow disk, the healthy side's clients can wait for three of its syncs

**Open.** 1.2.0 has it too.

- **You see:** Commands wait up to 4.5 s, once, as the sides link again.
- **When:** Both sides have shown new mail in the account while apart, and the peer's disk takes 1.5 s to sync.
- **What to do:** [Repair that disk, or stop the peer](../../docs/runbook/slow-peer.md).
- **Found by:** a failure of `TestAPartitionFromASlowDiskRenumbersMailOnce`, which is unchanged, and so **still fails now and then**.
- **How often:** run by itself on a busy machine, 91 times in 272; on 43dbbf6a, 70 in 280. With one or two threads it is 6% on both.
- **Cause:** not traced. The wait always ends three syncs after the link came up, and the clients' tick falls on that very moment. Probably a sync of theirs can begin just ahead of the one that the report needs.
- **Tried:** no cure.
- **Test:** `TestAMeetingWithASlowDiskDelaysNoPollForLong`, which is expected to fail.
