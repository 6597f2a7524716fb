# F2: after a lone pair had joined a fleet, a name's next owner got the former owner's mail or rights

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `account add` of a name that was renamed or erased before the join gave out its first key again.
- **Cause:** The import carried only the live lines. The directory knew nothing of earlier owners.
- **Fix:** The directory records each *departure* of a key from a name (`left/`). The import writes those of `<file>.history` first, and that of a renamed line together with its account. A server adds what its own history has when it starts in a fleet, for an import from a pipe or a copy. `add` and `account follow` obey them. A line whose key another account has, or had, is a bad line. Until a pair that was given accounts by an import has run in the fleet (`joining/`), `add` gives generation 4160, which no lone pair reaches. An import whose history has a removed key that is live in the fleet adds nothing. No removed place is written, so a former name's new owner is never passed over (Z11).
- **Cost:** `account add` reads one range for each pair. Lines of renamed accounts and reused names are imported one by one. Format: `left/`, `joining/`, and notes under `removed/PAIR/`, at which an earlier release's `account list --removed` and `pair remove` fail.
- **Test:** the tests marked `Bug F2` in `test/fleet` and `directory`; `TestAnImportKeepsTheNewOwnerOfAFormerName`.
- **With no history:** the fleet may have given such a key out already. The pair finds that before it first serves, revokes the key's rights and memberships in its own accounts, and notes when (`witness/PAIR/cleared/`).
  Later grants stay, and earlier ones that a restored disk brings back go at that start. If the fleet's account is on that pair, the old copy is sealed until `--reopen`.
  That costs one person who was migrated his old rights, also on a pair that joined under an earlier build. With roles in etcd, such a pair waits for the operator to end a membership, and needs to read `renamed/`.
- **Attack:** An `add` between an import without the history and the pair's start reused a key. And even with the history, an account that the fleet already had got a removed one's rights. Both are fixed. A member who was named while a pair was joining, and added after its start, got another key than the mailbox had, and so no access. That is fixed too (`TestAMemberWhoWasNamed...`).
- **Second attack:** An account that was restored after its pair had stopped for the join still counted as removed in the sides' own records. It was sealed, and lost its rights and memberships.
  A side now knows it by its salted password hash, and notes that (`TestAnAccountThatWasRestored...`).
  Joins under the roles of both earlier builds, with an empty disk, and with one side alone, held.
- **With an unsalted or changed password** such an account was still sealed, as only its line reaches the fleet, and that said nothing. Now `account restore` writes into the line which removal it has undone (`restored=`).
  The import notes that with the account (`witness/PAIR/restored/`), if it adds it, and a side that has that very removal passes over it (`TestARestoredAccountWithANewPassword...`, `TestOnlyTheLineThatWasRestored...`).
  A line without the field, as an earlier build restores it, is still known by its salted hash.
- **Third attack:** An independent check of the fleet's fixes had the sides remember different removals: the account was restored twice, or removed on each side while they were apart. It was sealed as before.
  A line now keeps a `restored=` for each removal that it has undone, and one for the `account add` that made it, which both sides know (`TestASideKnows...`).
- **The last case** was a line written in by hand, removed on each side, and restored after the pair had stopped. A restore now [needs the peer](../account-commands-apart.md), so both sides record it.
  A side may still undo its own removal. The other side's then stands, as it would at their meeting ([Q30](Q30-a-rename-undid-a-removal.md)), and the account is sealed until `--reopen` (`TestARemovalThatNoRestoreHasSeenStands...`).
  To pass over any restored line instead would give another pair's namesake the mail (`TestOnlyTheLineThatWasRestored...`).
