# E16: in three seeds, the simulator's judge said that a change was undone

**Fixed.** Two were the code's faults, and one the judge's. None lost or doubled mail.

- **Found by:** the simulator. All three fail on 90f9672 too.
- **860088274: a renamed folder lacked its mail.** Both sides merged the same twins, each with the mail that it had. Side a deleted the result, a late message revived the other twin, and a renamed that.
  A rename of a revived folder says that it knew of the merge, but the two merges share one stamp, so b's was never taken back.
  Now a side that gets such a rename pours its own mail back (`partOurs`), unless the twin has been renamed with that mail in it. That is one scan of the account, at a rename of a folder that was once merged.
- **860202807: a rename dropped a grant.** Side a revoked h's rights, and b, having heard that, renamed the folder before a had confirmed it. That makes the folder anew, and revokes all rights in the old one.
  The revocation from all took in every entry's stamps, to save records, and every entry took in its stamps. So a's revocation of h reached the heir as one of g.
  A folder with an heir now keeps its entries apart. The heir also gets the peer's stamps, or a grant that had knowingly followed a revocation would lose to it there.
- **860237360: a rescued copy lost its `\Deleted`.** A late disk had moved the original, and a mark stays behind when the other side moves a message. That is the rule, and errs towards keeping mail.
  The judge knew it only for a message's own moves. It now allows it for a rescued copy too, but only if the mover's disk was away at the mark and has come back.
- **Wrong guess:** that the second was [U3](U3-merged-folders.md). No merge has a part in it. Traces don't show rights, and printing each grant with its stamps found it at once.
- **Not taken:** a stamp for each side's merge, which a peer of protocol 12 would drop. Or looking for poured mail at every change of the tree, which would scan the account each time, for good.
- **Test:** the three seeds; but a seed plays differently once a timing changes, as the second now does. So also `TestARenameOfARevivedFolder...` and `TestARenameKeepsTheRights...` (`merge`), which fail without their fixes,
  and two rows of `TestTheJudgeOnDoublesAndMarks`.
- **With a lost disk:** if b's was lost after its merge had crossed and before the rename had, that mail stayed in the twin. Now the side that rebuilds it pours that back (`partLostPeers`, `Test...ThatALostDiskHasMerged`).
