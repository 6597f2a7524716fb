# PR17: a blocked log made the router send logins to a side that was down

**Fixed.**

- **Found by:** an independent test of the connectors.
- **Showed:** after a rolling restart, 12 of 12 users were sent to the stopped side.
- **Cause:** the goroutine that follows a side wrote its warnings straight to standard error.
- **Fix:** the router, the follower, `account follow` and the clerk get their log from `serviceLog`, which ignores SIGPIPE and has the server's queue.
- **Cost:** a log that stays blocked loses lines.
- **Test:** `TestAServiceOutlivesALogThatIsBlockedOrGone`.
