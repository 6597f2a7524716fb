# SD9: the sides could disagree on where an overruled move had ended

**Fixed.** It was never released.

- **Found by:** the simulator's seed 9400000380, in which the two ways to rebuild differed.
- **Showed:** Both sides move one message while apart. The side whose move loses then renames the new folder twice, which makes it anew. A peer that hears each step records the move as ending in the earlier folder. A rescue from a deletion would go by that record. No client saw anything wrong in that run.
- **Cause:** Of two accounts of one move, `RivalsOf` kept the lower folder id.
- **Fix:** A move has the stamp of the last RENAME or merge that has carried the message on, and the later one counts.
- **Cost:** Ten bytes in the record of such a message.
- **Test:** `TestAnOverruledMoveEndsWhereARenameHasTakenIt`, and the seed.
