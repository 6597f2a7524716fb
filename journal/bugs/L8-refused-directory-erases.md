# L8: a directory that the servers had refused still erased a live account

**Fixed.**

- **Showed:** After etcd was put back and the servers restarted, a restored account was erased, and all mail that came for it.
- **Cause:** The copy of the removals has no file, so it had no id or revision to hold against the directory.
- **Fix:** It follows only a directory that the share's copy allows. And it leaves out each key that the share has, and everything while there is no share.
- **Cost:** None.
- **Test:** `TestBugL8...` in `test/fleet` and `directory`.
- **Attack:** Held, on reading. The test fails with the fix taken out.
