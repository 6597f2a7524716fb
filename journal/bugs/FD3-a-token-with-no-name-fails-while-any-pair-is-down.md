# FD3: a token with no name fails at random while any pair of the fleet doesn't run

**Open.** Rank 3. No fix has been tried.

- **You see:** Some OAuth logins through a router get `NO [UNAVAILABLE]`.
- **When:** The client names no account, and any pair of the fleet is down.
- **What to do:** Try again, or have the client give its name.
- **Found by:** an independent test with clients and connectors.
- **Cause:** `Router.servers` (fleet/route/sessions.go) gives such a login to a pair at random, and tries no other.
- **A lead:** choose among the pairs that are well, and go on to another after a failure.
- **Test:** its script in test/known, which is expected to fail.
