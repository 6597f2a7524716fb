# U3: merging folders of one name dropped revocations

**Partly fixed.**

- **Showed:** a guest read mail that was saved after his rights were revoked; a grant and a special use were lost.
- **Cause:** a RENAME that makes a folder anew copied only the live entries, and a merge copied nothing.
- **Fix:** the RENAME repeats revocations too. A merge keeps the special use, both folders' revocations, and at most the rights that both gave.
- **Cost:** a merge can drop grants, and taking it back does not restore them. The simulator's judge allows that.
- **Test:** `TestBugU3...`, and the guard `TestBugY3...` (`node`).
- **Left:** a grant is still dropped, by decision: carrying it over leaked mail (Y3). `TestBugU3AFolderThatIsMadeAgain...` shows that, and is expected to fail.
- **Attack:** the judge had been made to demand no grant in any folder whose name was created twice. It now excuses only a grant that a real merge into that folder may have followed or crossed.
