# Pebble's options, and a guided build

**The problem.** Once accounts joined in batches, flushes and compactions were the largest item left in a catch-up's profile: 20% of `split`, and 27% of the working day.
The guess was that they could be put off, as a rebuild's are, and that a profile-guided build would give a few percent for nothing.

**The trial.** `twinlab bench catchup --shape split --mailboxes 70000 --messages 157000 --mean 2048` on 32 quiet cores, twice each and in turn, with every answer checked.

| | current, s | CPU, s |
| --- | --- | --- |
| as it was | 3.00; 2.87 | 71; 66 |
| built with `-pgo`, from a profile of this very shape | 3.26; 2.79 | 76; 66 |
| `L0CompactionThreshold` 16, from 4 | 3.41; 3.11 | 78; 73 |
| no compactions for reads, and `LBaseMaxBytes` 1 GiB | 3.15; 3.12 | 74; 74 |
| both of those, tables of 8 MiB, and none compressed | 3.62; 3.40 | 79; 78 |
| blocks of 4 KiB, from 8, under an index of one level | 3.02; 2.86 | 72; 69 |

**Nothing was changed.** Each table that waits for a compaction is one more to look in, and lookups cost what the compactions save.

**A wrong lead.** On five busy cores, with a kept backlog and no clients, later compactions wrote 10 to 30% less and seemed to save 10% of the CPU.
But two runs of one build differed by as much there.
