# K203: another public account showed other messages under the same UIDs

**Fixed.**

- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Showed:** `sharing.public` was pointed at another account. Public/News kept its UIDVALIDITY, and UID 1 was another message.
- **Cause:** all accounts of a pair count their UIDVALIDITYs from one base, and nothing remembered which account was public.
- **Fix:** a side notes, for each domain, the key of the account that is under `Public/` (internal/ops/renumber/public.go). Before it shows another, whether a setting or a rename has brought that, the pair gives that one's folders UIDVALIDITYs above the last one's. The rule is the same on both sides, and does nothing the second time.
- **Not chosen:** to refuse the setting, which has no safe way out, and misses renames. To mix the account's key into each shown UIDVALIDITY needs no memory, but would change them all at the upgrade, and undo an import's.
- **Cost:** the new account's own clients fetch its folders again. Until the sides are linked, and both upgraded, its public folders get `NO [UNAVAILABLE]`, and the log says why. A side knows only of the accounts that were public while it ran this release on this disk.
- **Test:** `TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity`.
