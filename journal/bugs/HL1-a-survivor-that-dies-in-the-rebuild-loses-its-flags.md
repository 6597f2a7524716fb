# HL1: a survivor that dies in the rebuild loses the flags and deletions that it took alone

**Fixed.**

- **Showed:** After `resume`, recent mail is missing, and status names an `admit --drop-changes`. That brings the mail back, but not the flags, moves and deletions since the first host died.
- **When:** A pair's second host is lost in the minutes between a new side's seating and the end of its rebuild.
- **Found by:** the stories of healing, with real agents. Without the `admit`, 258 acknowledged changes were missing.
- **Cause:** the stand-in has them all. But `Disk.doubts` lets no resumed disk read a stream unasked, as it may have forgotten what it had heard, and an admitted stream gives only its mail.
- **Fix:** [`admit --keep-changes`](K167-admit-took-only-a-streams-mail.md) takes all of the stream. That still lost 12 flags, of mail which the former machine handed over a second later. So while the pair has an open gap, such a stream stays, and is taken again after each hand-over.
- **Left:** that takes a person, as the `resume` before it does. To go on from the new side's seed would need none. A restart between the `admit` and a hand-over still loses those flags. They come up to a lease after the hand-over, as the reader polls, and status doesn't show that. The test once cut the stand-in off in that time, and missed two flags; a slower poll showed the same.
- **Test:** `TestHealingPagesWhenTheSurvivorDiesInTheRebuild` in test/healing, with `-long`.
