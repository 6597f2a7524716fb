# N7: a redirect that always got 4xx was never given up, and a forged X-Sieve-Redirected-From skipped all later scripts

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the review had only read these. Both tests failed before the fix: the post stayed for good, and spam with that field stayed in INBOX.
- **Cause:** only a 5xx ended a post. A loop was a failure of the script, which undoes it and stops the later ones.
- **Fix:** a post that the relay still defers after five days, and after some eight minutes of tries by this process, counts as refused, so its mail goes to INBOX. A relay that can't be reached ends nothing.
  A loop now leaves out only the redirect, is logged, and keeps the mail unless a copy was filed.
- **Cost:** a vacation reply, or the redirect of a message that also has a copy, is dropped after those five days, with a warning in the log.
- **Test:** the tests marked `Bug N7` (`relay`, test/sieve).
- **Attack:** the forged field still kept a message from every redirect, an operator's archiving one too. A loop is now known by a seal made from the pair's key. That needn't outlast a move: an unknown seal costs one more lap.
  Users' scripts and the operator's have a seal each. It costs one more field in forwarded mail.
- **A copied seal:** an independent test of deliveries took the seal from one archived message, and kept others out of the archive with it. The operator's seal now covers the body and the fields that a reader sees.
  That alone would let a forwarder that rewrites mail loop without end. A signed count of laps is no cure: a sender who gets the bounces can do all that such a forwarder does.
  So with five different true seals the message is bounced, and nobody gets it unarchived. Users' seals are as they were, since a list that adds a footer would otherwise go round five times.
  It costs a hash of the body for each message that the operator's script redirects. The tests are `TestACopiedSealKeepsNothingOutOfTheArchive` and `TestALoopThatRewritesTheMessageEnds`.
