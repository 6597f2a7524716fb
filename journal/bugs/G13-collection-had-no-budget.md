# G13: collection rewrote a whole store at once

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** deleting an even quarter of 1,435 MB had a side write 1,060 MB without a pause.
- **Cause:** every segment passed the threshold together, and nothing limited a pass.
- **Fix:** a budget, which goes to the emptiest segments first. See [the upkeep of a large store](../upkeep-of-a-large-store.md).
- **Test:** `TestCollectionSpendsItsBudgetOnTheEmptiestSegments` (`body`).
