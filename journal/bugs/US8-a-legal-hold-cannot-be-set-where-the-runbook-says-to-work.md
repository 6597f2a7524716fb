# US8: a legal hold can't be set where the runbook says to run commands

**Fixed.**

- **Found by:** an independent run of a fleet of hosts, by the manual.
- **Showed:** with a fleet's `env`, `account set --legal-hold` asked for `--token-file`, which it didn't take.
- **Cause:** the account commands passed no token on to the servers.
- **Fix:** all of them take that flag, and `TWINBOX_TOKEN_FILE`.
- **Test:** `TestDailyCommandsReachEveryPair`.
