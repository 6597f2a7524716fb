# E16: in three seeds, the simulator's judge says that a change was undone

**Open.**

- **Found by:** one of us, with the simulator, in the last hour of the round. All three fail on 90f9672 too. None loses or doubles mail. They are probably three bugs, and any may be the judge's.
- **860088274:** a message stays in a merged folder, and doesn't follow its twin. One side had deleted that folder and renamed its successor, between links that broke off.
- **860202807:** a right that was granted is missing from a twin, after several links that broke off. It may be a case of [U3](U3-merged-folders.md).
- **860237360:** a message loses its `\Deleted`, when a lost disk turns up that had moved and flagged its double.
- **Tried:** nothing. Their traces were read, but no cause was confirmed.
- **Test:** `TestBugE16...` (`lab/sim`) is expected to fail.
