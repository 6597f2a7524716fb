# HL9: a successor's link is given up for its predecessor's bad network, and UIDs then jump by millions

**Fixed.**

- **Found by:** `TestHealingInAStorm`, whose first storm failed in 1 run of 3 at 1.3.0 on a crowded machine. Once a seed began a little later, it failed in 11 of 12.
- **Showed:** a new side caught up, and 0.1 s later its link became copy-only, on a sound network. When the survivor was then cut off, UIDs jumped by 16 million.
- **Cause:** what a side has found of the network outlasts links, and so outlasted the peer. The copy-only link's meeting came before the survivor's witness had forgotten its declaration, so the new side stopped relying on limits. We first took this for [HL3](HL3-going-on-from-a-side-that-was-declared-gone-jumps-by-millions.md), and then for the second declaration; a print of the limits at each jump showed that both were small.
- **Fix:** a side forgets those findings when it meets another machine.
- **Left:** a link that really breaks in the seconds after a rebuild, and then a loss of the survivor, still give the wide jump.
- **Test:** `TestANewMachineIsNotJudgedByThePathToTheLast`, and that storm.
