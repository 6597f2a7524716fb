# N7: a redirect that always got 4xx was never given up, and a forged X-Sieve-Redirected-From skipped all later scripts

**Partly fixed.** [What is left](../open-bugs.md) has a script.

- **Found by:** the review of 101206c.
- **Showed:** the review had only read these. Both tests failed before the fix: the post stayed for good, and spam with that field stayed in INBOX.
- **Cause:** only a 5xx ended a post. A loop was a failure of the script, which undoes it and stops the later ones.
- **Fix:** a post that the relay still defers after five days, and after some eight minutes of tries by this process, counts as refused, so its mail goes to INBOX. A relay that can't be reached ends nothing.
  A loop now leaves out only the redirect, is logged, and keeps the mail unless a copy was filed.
- **Cost:** a vacation reply, or the redirect of a message that also has a copy, is dropped after those five days, with a warning in the log.
- **Test:** the tests marked `Bug N7` (`relay`, test/sieve).
- **Attack:** the forged field still kept a message from every redirect, an operator's archiving one too. A loop is now known by a seal made from the pair's key. That needn't outlast a move: an unknown seal costs one more lap.
  Users' scripts and the operator's have a seal each. It costs one more field in forwarded mail.
- **Left:** a seal can be copied by whoever was sent it. Tying it to the message would let a forwarder that rewrites mail loop without end.
