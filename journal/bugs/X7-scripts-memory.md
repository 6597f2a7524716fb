# X7: a few large messages to many recipients took gigabytes, if those recipients ran a script

**Fixed.**

- **Showed:** two messages of 8 MB to 50 recipients each took up to 2 GiB under one `body` test. A stranger could send them.
- **Cause:** every recipient parsed the message for itself, all at once, and every limit was by account.
- **Fix:** each run first claims an estimate of its memory from 256 MiB that all accounts share. Small messages have a part of their own, and one account gets a third of the rest at most.
  A recipient whose script has not begun 20 s after its message came is deferred, so the queue doesn't hold the MTA's connections without end. A header field takes 4 bytes, where it took 32.
- **Cost:** only three messages of 8 MiB are filtered at a time, whatever the cores and however little the script reads. Under such a flood some recipients get `451 4.2.1`.
- **Test:** `TestBugX7...` (test/sieve), `TestScriptsOfAllAccountsShareTheirMemory` (`share`), and the bully's `sieve-crowd`.
- **Left:** each recipient still parses the message again, so such mail is slow. The estimate leaves out included scripts and variables, which the count of effort bounds for each run.
