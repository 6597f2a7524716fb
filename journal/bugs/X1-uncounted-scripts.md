# X1: a script could run for minutes without counting as slow, and hold all of the MTA's connections

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** one user's script held 19 of the MTA's 20 connections after 20 s, in three ways. Two CHECKSCRIPTs kept everybody else from saving a script.
- **Cause:** work was only counted, and three steps cost thousands of times their count. Deliveries and uploads waited for their places without limit.
- **Fix:** ranges in a regular expression are weighed rightly; `:contains` takes linear time, and so does IMAP's SEARCH, which had the same flaw; the end of the header is found once. A fourth way, opening thousands of tiny parts, is charged too.
  Behind the count there is now the clock. A run of half a second is slow, and one of a minute is given up. A message waits 2 s for its account's other runs, and 20 s for all its recipients. An account checks one upload at a time.
- **Cost:** on a machine that stalls for 2 s, concurrent deliveries to one filtered account may get `451 4.2.1`. The clock only defers, so it never changes a filing. A script that was near the limit on effort may now be over it.
- **Test:** the tests marked `Bug X1` (test/sieve), script_test.go (`fairness`), `substring`, and the bully's `sieve-clock`.
- **Left:** the one slow run goes on after the MTA has hung up, for a minute at most. A single step can't be interrupted.
- **Attack:** held in one timed `sieve-clock`.
