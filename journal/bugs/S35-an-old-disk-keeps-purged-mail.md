# S35: a disk from before a purge lets undelete bring that mail back

**A limit.**

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** a side's disk was copied, three messages were purged and two moved to another account, and the copy was put back 10 s later. Undelete returned three:
  the two that had been appended, whose tombstones had gone, and one that was in the copy's bin. The two that had been delivered still had tombstones, and stayed away.
- **Why it stays:** with no tombstone, purged mail looks just like mail that a rebuild has wrongly taken for deleted, and the bin is there to keep that.
  Tombstones that never expire would cost space for every purge and move. One stamp for the account's last purge could empty an older disk's bin, but would destroy the only copy after a wrong inference. Neither was built.
- **Remedy:** [the runbook](../../docs/runbook/undelete.md#delete-for-good). Nothing returns unless an operator asks.
