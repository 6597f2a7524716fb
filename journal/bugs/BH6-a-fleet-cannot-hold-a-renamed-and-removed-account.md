# BH6: a fleet refuses a hold on a listed account that was renamed and removed before its pair joined

**Fixed.**

- **Found by:** an independent test of legal holds.
- **Promise:** D52, and second-pair.md: "the fleet can list, hold, export and erase those".
- **Showed:** `account list --removed` prints the last name and the key. With that name `--legal-hold` and `export` say "no such account", and `--legal-hold --key` that it "is no key of" the name. `account erase` does take it. The hold works with the first name, to which the second error points.
- **Cause:** `keyAmongOwners` in cmd/twinbox/export.go goes by `directory.LastKey`, which reads only the name's place. A lone removal writes none.
- **In 1.1.0:** it doesn't list the account at all (FL2).
- **Fix:** `LastKey` falls back on the removals that pairs have brought with them.
- **Cost:** none.
- **Test:** `TestARemovedAccountUnderALegalHoldJoinsTheFleetWithItsPair`.
