# RP2: on a copy-only link, a backlog with keywords got its accounts set aside

**Fixed.** Found by an independent test of replication.

- **Showed:** up to 29 of 60 accounts were set aside, with no line in either log. Status stayed critical after all had crossed.
- **Cause:** on such a link `Idle` overlooked a glossary that was under way, so the receiver dropped it from memory. And only a join took an account off the list.
- **Fix:** `Idle` heeds it. An account leaves the list once it is tried again and the peer has its log. A message that makes no sense is logged.
- **Test:** the two marked `Bug RP2` (`protocol`).
