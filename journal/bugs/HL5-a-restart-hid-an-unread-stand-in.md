# HL5: after a restart, status said OK while a stand-in with a lost disk's mail was unread

**Fixed.** Found by [a reading](../checks/hosts-and-healing.md).

- **How it shows:** a side is lost, its last stand-in is away, and the survivor restarts after the rebuild. Acknowledged mail is missing until that is back, with no warning.
- **Cause:** a side knows of a loss only by a change of birth within one run. The stand-in in use is at least said to be away, but nothing writes to the last one.
- **Fix:** if the pair has ever had a new disk, status warns of each third machine that this run has tried, and not been able, to read since (`unchecked`). It may have been read by an earlier run, so the warning can be needless.
- **Rejected:** counting it as `unheard`. The healer would then keep a dead stand-in after any restart, until `host lost`.
- **Left:** the warning comes when the first try fails, which for a machine that hangs takes most of a lease.
- **Test:** `TestARestartDoesNotHideThatTheLastStandInIsUnread`.
