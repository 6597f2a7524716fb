# PR9: the router died once the reader of its log had gone

**Fixed.**

- **Found by:** an independent test of the connectors.
- **Showed:** the next mistyped login ended it by SIGPIPE.
- **Cause:** only `serve` ignored that signal.
- **Fix:** the router, the follower, `account follow` and the clerk get their log from `serviceLog`, which ignores SIGPIPE and has the server's queue.
- **Cost:** none.
- **Test:** `TestAServiceOutlivesALogThatIsBlockedOrGone`.
