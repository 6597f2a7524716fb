# L70: a used clone got in once its original had been replaced

**Fixed.** It is what [E40](E40-a-clone-of-a-stopped-side.md) left, and the promises listed it as a limit.

- **Found by:** trying to prove that limit.
- **Showed:** a is stopped, cloned, and links again. The clone serves a client and loses its witness. Once a new machine has taken a's place, b links with the clone, and its deletions count.
- **Wrong guess:** that it has the same record as a backup from an outage. It has, but b had known better: a's witness had listed its runs, and the clone's was not among them. b forgot that list with the machine.
- **Fix:** a side keeps that list for each of its last 32 peers (`Careers`). The latest of them that made one of the disk's runs decides, by E40's rule.
- **Cost:** a machine's runs stay in the disk's record, and so in each hello. As in E40, a machine that was rolled back, served clients and lost its witness needs `admit`.
- **Left,** and no server could do better:
  - If the original never linked after the copy, b knows of nothing that the clone lacks. It is then byte for byte a backup from the original's last outage, whose deletions must count (B7, D32). That is the limit on a clone whose sides have not been linked since.
  - If b's disk has since been lost too, the list went with it. That is a second loss, under limit 5.
- **Test:** two cases of `TestWhichMachinesASoundSideLinksWith`: the clone, and the true backup. It was not run on real processes.
