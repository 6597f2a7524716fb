# U3: merging folders of one name dropped revocations

**Fixed.** That a merge never adds a right is the rule.

- **Found by:** the review of 101206c.
- **Showed:** a guest read mail that was saved after his rights were revoked; a grant and a special use were lost.
- **Cause:** a RENAME that makes a folder anew copied only the live entries, and a merge copied nothing.
- **Fix:** the RENAME repeats revocations too. A merge keeps the special use, both folders' revocations, and at most the rights that both gave.
- **Cost:** a merge can drop grants, and taking it back does not restore them. The simulator's judge allows that.
- **Test:** the tests marked `Bug U3`, and the guard tests marked `Bug Y3` (`stories`).
- **The rule:** a grant that only one of the folders had is dropped, as carrying it over leaked mail (Y3). `TestAFolderThatIsMadeAgain...` asserts that.
  There one side shares `Work`, while the other side has filed mail in a `Work` that was never shared. If that mail ends in `Work`, the merge has added a grant. If it doesn't, folders of one name no longer merge.
- **Tried:** keeping twins apart if the newer one has grants that the older lacks, with the older as `Work (conflict)`. That passed the test, the guards and 2,000 seeds. But a CREATE can cross without its SETACL. One side then merges while the other
  sets apart: no folder was called `Work` any more, and the grant was lost all the same. It was not kept. Carrying a grant into a twin that is empty is no better: that twin's mail may have yet to cross.
- **Attack:** the judge had been made to demand no grant in any folder whose name was created twice. It now excuses only a grant that a real merge into that folder may have followed or crossed.
  A revocation that crossed the merge was lost: [E6](E6-revocation-in-a-merged-folder.md).
