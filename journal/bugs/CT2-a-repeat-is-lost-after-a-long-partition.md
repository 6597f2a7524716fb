# CT2: a repeat is lost if the sides were apart for over a retry window

**Open.** It is in 1.1.0 too.

- **Found by:** an independent reading of the tests that had changed since 1.1.0.
- **Shows:** apart, side a takes mail, and the user deletes it. Over a retry window (7 days) later, still apart, b acknowledges the same bytes from the same sender, and files them alike. When they meet, no copy is left. With no deletion the two become one.
- **Cause:** both have one identity, and `mergeMessage` (internal/core/merge/facts.go) merges them whatever their dates.
- **Idea for a fix:** not tried. [Part them by their dates](../one-delivery-one-identity.md#a-scripts-copies), which tombstones would have to keep.
