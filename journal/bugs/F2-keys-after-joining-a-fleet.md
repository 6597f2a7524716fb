# F2: after a lone pair had joined a fleet, a name's next owner got the former owner's mail or rights

**Partly fixed.**

- **Showed:** `account add` of a name that was renamed or erased before the join gave out its first key again.
- **Cause:** The import carried only the live lines. The directory knew nothing of earlier owners.
- **Fix:** The directory records each *departure* of a key from a name (`left/`). The import writes those of `<file>.history` first, and that of a renamed line together with its account. A server adds what its own history has when it starts in a fleet, for an import from a pipe or a copy. `add` and `account follow` obey them. A line whose key another account has, or had, is a bad line. Until a pair that was given accounts by an import has run in the fleet (`joining/`), `add` gives generation 4160, which no lone pair reaches. An import whose history has a removed key that is live in the fleet adds nothing. No removed place is written, so a former name's new owner is never passed over (Z11).
- **Cost:** `account add` reads one range for each pair. Lines of renamed accounts and reused names are imported one by one. Format: `left/`, `joining/`, and notes under `removed/PAIR/`, at which an earlier release's `account list --removed` and `pair remove` fail.
- **Test:** `TestBugF2...` in `test/fleet` and `directory`; `TestBugZ11...`.
- **Left:** After an import without the history, an account that the fleet had before, or that a database gives it before the pair starts, has the key and so the rights of a removed one of that name (`TestBugF2AnImportWithNoHistory...`). The pair logs an error at each start. A key that was already given out twice stays so.
- **Tried:** Keys that no lone pair can have cure `add` only. Imports and a database must keep a name as its key, as that is how a joining pair's accounts find their mail. A refusal by the pair was thought through, and not built: the rights lie in other accounts, which carry them to other pairs when they move, and the two are often one person who was migrated, who could then never be let in again.
- **Attack:** An `add` between an import without the history and the pair's start reused a key. And even with the history, an account that the fleet already had got a removed one's rights. Both are fixed. A member who was named while a pair was joining, and added after its start, got another key than the mailbox had, and so no access. That is fixed too (`TestBugF2AMemberWhoWasNamed...`).
