# FD8: replacing a router fails one sender's login for each running smtpd

**Open.** Rank 3. No fix has been tried.

- **You see:** A few senders get 454 at login.
- **When:** The router that Postfix asks for passwords over TCP has just been replaced.
- **What to do:** Nothing: they try again.
- **Found by:** an independent test with clients and connectors.
- **Cause:** `serve` (frontend/postfix/postfix.go) closes Postfix's standing connections in an orderly way, which Postfix notices only at the next login. By reading, logins that are under way are cut too.
- **A lead:** finish those, and reset the idle connections. A server's own stop has the same close.
- **Test:** its script in test/known, which is expected to fail.
