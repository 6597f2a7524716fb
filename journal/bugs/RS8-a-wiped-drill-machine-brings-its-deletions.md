# RS8: a drill's deletions got in if its machine joined the pair with its witness

**Fixed.**

- **Found by:** an independent test of aee9ad7f, before the stand-in was released.
- **Showed:** a drill ran on a whole copy of a stopped server. That machine then took the server's place, with an empty data folder, but with the drill's witness and the folder beside it. What the drill had deleted was deleted in the pair. Status was OK.
- **Cause:** the peer took it for the same machine with a new disk, so the drill's runs replaced the real machine's in `PeerRuns`. Those were the only proof that the stream was a copy's. And any one machine that had made a stream's run cleared it.
- **Fix:** a career is kept when a witness lacks the run in which the peer last linked (`Forsaken`). A stream is doubtful if any former machine has parted from its disk and linked, whoever vouches for it (`wasOvertaken`).
- **Test:** `TestADrillsStreamIsDoubtfulThoughItsWitnessJoinsThePair`, and the simulator's `lodgeAsClone`. Seed 28 catches the mutation. A first form of that act caught nothing: it let the real side restart and link between the drill and the takeover.

## Options
| | result |
| --- | --- |
| Keep that career in `Careers`. | Not built. The rules for spares read those, and their verdicts were not at fault. A list that only streams read can change nothing but a stream's fate, and only towards doubt. |
| Ask that the machine made none of the runs since the stream's disk last met us. | By reading, it misses a copy of a server that had last run alone: both have that run. So the rule goes by the last run that they share. |
| Look only at the forsaken careers. | By reading, it misses a drill machine that is reinstated after a third has served. |

**The price.** A backup of a stopped server that serves alone on another machine, and loses that disk too before it has linked, looks the same. Its stream waits for `admit`, with status critical.
