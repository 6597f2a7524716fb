# L8: a directory that the servers had refused still erased a live account

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** After etcd was put back and the servers restarted, a restored account was erased, and all mail that came for it.
- **Cause:** The copy of the removals has no file, so it had no id or revision to hold against the directory.
- **Fix:** It follows only a directory that the share's copy allows. And it leaves out each key that the share has, and everything while there is no share.
- **Cost:** Format: `<witness>.share` keeps a key and a time for each account that has left the pair. After a side has lost that file, as with a new machine, the pair's removed accounts are kept for up to one more `keep_removed`.
- **Test:** the tests marked `Bug L8` in `test/fleet` and `directory`.
- **Attack:** A directory that was restored as the guide says, and so was followed, brought back a removal that had been undone since. If its `keep_removed` had run out, the live account was erased within seconds. That time now begins again when either side has had the key since (`TestARemovalThatASnapshot...`).
- **Second attack:** It was still erased if the home side restarted before the pair had linked, or had lost its copy of the share. That file now keeps when it lost each key, and the peer answers by its own record.
- **Third attack:** It was erased if both sides had lost that file. A copy that begins from nothing now counts every key as live until then. And a time in the file from a clock that had run fast would have begun `keep_removed` anew at every look (`TestAClockThatRanFast...`).
- **Fourth attack:** That last repair let a clock that was behind for a moment put the time back to before the removal, for good. A clock that is earlier than the removal now changes nothing (`TestAClockThatIsBehind...`).
  A clock between two removals still put back the time that all keys share. That was refused (`TestAClockBetween...`).
- **Fifth attack:** If a fast clock had also seen a removal, the time was then never put back, and every later removal was noted anew without pause, and never due. Only a removal between the clock and that time holds it back now (`TestARemovalThatAFastClock...`).
