# N7: a redirect that always got 4xx was never given up, and a forged X-Sieve-Redirected-From skipped all later scripts

**Partly fixed.**

- **Showed:** the review had only read these. Both tests failed before the fix: the post stayed for good, and spam with that field stayed in INBOX.
- **Cause:** only a 5xx ended a post. A loop was a failure of the script, which undoes it and stops the later ones.
- **Fix:** a post that the relay still defers after five days, and after some eight minutes of tries by this process, counts as refused, so its mail goes to INBOX. A relay that can't be reached ends nothing.
  A loop now leaves out only the redirect, is logged, and keeps the mail unless a copy was filed.
- **Cost:** a vacation reply, or the redirect of a message that also has a copy, is dropped after those five days, with a warning in the log.
- **Test:** `TestBugN7...` (`relay`, test/sieve).
- **Left:** the forged field still keeps that message from every redirect, an operator's archiving one too. Only a signature would tell it from ours, and that needs a secret which outlasts moves between pairs. Its test is expected to fail.
