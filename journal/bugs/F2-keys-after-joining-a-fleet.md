# F2: after a lone pair had joined a fleet, a name's next owner got the former owner's mail or rights

**Partly fixed.**

- **Showed:** `account add` of a name that was renamed or erased before the join gave out its first key again.
- **Cause:** The import carried only the live lines. The directory knew nothing of earlier owners.
- **Fix:** The directory records each *departure* of a key from a name (`left/`). The import writes those of `<file>.history` first, and that of a renamed line together with its account. A server adds what its own history has when it starts in a fleet, for an import from a pipe or a copy. `add` and `account follow` obey them. A line whose key another account has, or had, is a bad line. No removed place is written, so a former name's new owner is never passed over (Z11).
- **Cost:** `account add` reads one range for each pair. Lines of renamed accounts and reused names are imported one by one. Format: `left/`, and notes under `removed/PAIR/`, at which an earlier release's `account list --removed` and `pair remove` fail.
- **Test:** `TestBugF2...` in `test/fleet` and `directory`; `TestBugZ11...`.
- **Left:** After an import without the history, an `account add` of an erased name before that pair has started in the fleet gives out its key again (`TestBugF2ANameAddedBetween...`). Only that pair's machines know the name, and no command can tell its file from Dovecot's, after which adding at once is right. The guide says to wait. A key that was already given out twice stays so.
- **Attack:** That limit had no test, and now has one. Nothing else broke.
