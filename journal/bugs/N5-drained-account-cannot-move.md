# N5: an empty account with 400,000 recent deletions could not be moved

**Partly fixed.** The aliases that are listed under this id are another matter.

- **Showed:** the freeze never fitted in its 1.5 s.
- **Cause:** every pass, the frozen one too, carried all deleted deliveries of the retry window.
- **Fix:** a pass carries only those that no earlier pass of that attempt has.
- **Cost:** the driver remembers some 40 bytes for each, while it copies.
- **Test:** `TestBugN5APassCarriesOnlyTheDeletionsSinceTheLast` (`merge`).
- **Left:** the frozen pass still reads every tombstone on the old pair, so millions of them may not fit. It was not measured on real processes.
