# US8: a legal hold can't be set where the runbook says to run commands

**Open.** Rank 3. No fix has been tried.

- **You see:** `account set --legal-hold` asks for `--token-file`, which it doesn't take.
- **When:** It is run with a fleet's `env`, away from the pair's hosts.
- **What to do:** Run it on one of those, with the side's `--config`.
- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Cause:** `accountFlags.mail` (cmd/twinbox/account_store.go) copies no token.
- **A lead:** give `account set` the admin flags. `--release-legal-hold` takes the same path.
- **Test:** its script in test/known, which is expected to fail.
