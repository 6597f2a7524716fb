# DC1: One pattern with a bounded gap deferred an honest message for good

**Fixed.**

- **Found by:** an independent test of the fixes to Sieve. LM6's second fix had caused it.
- **Showed:** `body :text :regex "[0-9].{0,40}(bitcoin|wallet)"` gave a message with a 6 MB table a 451 at every try.
- **Cause:** nearly every character made a new set of paths, and remembering one costs six times its steps.
- **First fix:** a walk whose memory had filled four times went on without it, and a body that was too much for a user's script failed that script.
  That left [DW1](DW1-the-operators-patterns-defer-an-honest-message-for-good.md) and [DW2](DW2-an-honest-table-voids-a-users-redirect.md), whose fix has replaced it.
- **Test:** `TestAGapInAPatternCostsLittleOnATable`.
