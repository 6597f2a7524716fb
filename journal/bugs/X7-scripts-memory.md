# X7: a few large messages to many recipients took gigabytes, if those recipients ran a script

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** two messages of 8 MB to 50 recipients each took up to 2 GiB under one `body` test. A stranger could send them.
- **Cause:** every recipient parsed the message for itself, all at once, and every limit was by account.
- **Fix:** each run first claims an estimate of its memory from 288 MiB that all accounts share. Three classes of size each have a part, one account gets 64 MiB at most, and only two recipients of a message queue at a time.
  A recipient whose script has not begun 20 s after its message came is deferred, so the queue doesn't hold the MTA's connections without end. A header field takes 4 bytes, where it took 32.
- **Cost:** only three messages of 8 MiB are filtered at a time, whatever the cores and however little the script reads. Under such a flood some recipients get `451 4.2.1`.
- **Test:** `TestMailToManyRecipientsTakesBoundedMemory` (test/sieve), `TestScriptsOfAllAccountsShareTheirMemory` (`fairness`), and the bully's `sieve-crowd`.
- **Left:** each recipient still parses the message again, so such mail is slow, and others' large messages wait for a second or so behind a flood of it. The estimate leaves out included scripts and variables, which the count of effort bounds for each run.
- **Attack:** one timed `sieve-crowd` on a loaded machine: 522 MiB, and nobody refused. But others' deliveries had a p99 of 382 ms, and 1.5 cores worked on for recipients that were still queued when the sender had gone. See [N3](N3-others-miss-their-100-ms.md).
