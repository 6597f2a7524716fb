# L8: a directory that the servers had refused still erased a live account

**Fixed.**

- **Showed:** After etcd was put back and the servers restarted, a restored account was erased, and all mail that came for it.
- **Cause:** The copy of the removals has no file, so it had no id or revision to hold against the directory.
- **Fix:** It follows only a directory that the share's copy allows. And it leaves out each key that the share has, and everything while there is no share.
- **Cost:** None.
- **Test:** `TestBugL8...` in `test/fleet` and `directory`.
- **Attack:** A directory that was restored as the guide says, and so was followed, brought back a removal that had been undone since. If its `keep_removed` had run out, the live account was erased within seconds. That time now begins again when the home side has had the key since (`TestBugL8ARemovalThatASnapshot...`). That side knows it only until it restarts, so the pair must link before then.
