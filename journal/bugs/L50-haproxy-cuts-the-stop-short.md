# L50: the shipped HAProxy undoes a gradual stop

**Fixed.**

- **Found by:** reading the configuration beside [the gradual stop](../a-gradual-stop.md).
- **Showed:** for 3 s the clients that had been sent away could not reach side b. Then all that were left were cut off, with no BYE, and both lots came together.
- **Cause:** the admin port closed at SIGTERM, so a stop looked like a failure.
- **Fix:** it stays open while clients leave, and answers only "stopping". For `/readyz?drain` that is a 404, the one answer on which HAProxy turns to its backup at once and cuts nobody off. Other probes get the documented 503. More failed checks before a cut would have slowed every real failover.
- **Left:** when side a is back, HAProxy still moves all of b's clients at once. They wait for no lease and no hash.
- **Test:** `TestHAProxyLetsAStopSendEveryClientAway`.
