# L70: a used clone got in once its original had been replaced

**Partly fixed.** It is what [E40](E40-a-clone-of-a-stopped-side.md) left, and the promises listed it as a limit.

- **Found by:** trying to prove that limit.
- **Showed:** a is stopped, cloned, and links again. The clone serves a client and loses its witness. Once a new machine has taken a's place, b links with the clone, and its deletions count.
- **Wrong guess:** that it has the same record as a backup from an outage. It has, but b had known better: a's witness had listed its runs, and the clone's was not among them. b forgot that list with the machine.
- **Fix:** a side keeps that list for each of its last 32 peers (`Careers`). The latest of them that made one of the disk's runs decides, by E40's rule.
- **Cost:** a machine's runs stay in the disk's record, and so in each hello. As in E40, a machine that was rolled back, served clients and lost its witness needs `admit`.
- **Left,** under [limit 3](../../docs/promises.md#3-retries-rollbacks-and-uidvalidity). In [a check on real processes](../checks/attack-logins.md), b took the clone's deletion in both cases:
  - If the original never linked after the copy, b knows of nothing that the clone lacks, however long it has been linked with the successor.
    The clone is then byte for byte a backup from the original's last outage, whose deletions must count (B7, D32). No server could do better.
  - If b's disk has since been lost too, the list went with it, and a rebuild doesn't bring it back. We first called this unavoidable, but the sides could share these lists, as they do `Former`.
    They would have to keep their order, as the latest decides. That has not been built.
- **Tests:** `TestACloneOfAMachineThatHasBeenReplacedDeletesNothing` (real processes), and two cases of `TestWhichMachinesASoundSideLinksWith`: the clone, and the true backup.
