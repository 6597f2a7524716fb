# FD5: a router multiplies the guesses at a master's password by the number of sides

**Open.** Rank 2. No fix has been tried.

- **You see:** One address can guess a master's password once a second for each side of the fleet.
- **When:** It logs in through a router, as `ACCOUNT*master` with many accounts.
- **What to do:** Give masters `allow_nets`.
- **Found by:** an independent test with clients and connectors.
- **Cause:** each server has its own throttle, and `Router.accountIn` chooses the server by the part before the `*`. The router counts no failures. By reading, `max_address_failures` is multiplied likewise.
- **A lead:** count failures in the router too, by address and by the name that is proved.
- **Test:** its script in test/known, which is expected to fail.
