# S56: a large account's verdict began again on each link

**Fixed.** Rank 2.

- **Found by:** the test of [S51](S51-a-snapshot-that-never-crosses.md), in 15 of 103 runs on a loaded machine.
- **Showed:** 16,384 messages, 16 KB/s and a reset every 10 s. All the facts had crossed after 17 s, and the account had not joined after 20 links. Outside a rebuild, a catch-up of 324 KB had not ended after 18 links of 70 KB each.
- **Cause:** we had taken it that a rebuild through the log resumes. Only its facts did. The verdict has every entry, and took 5.5 s. If a reset fell in it,
  the new side sent all that it had stored back as its report, for 5.5 s more, and the verdict then began again. The two never fitted in one link.
- **Fix, in a rebuild:** a side whose views were emptied has nothing in them but the sound side's entries. So it reports only the last of each folder, and the verdict goes on after that.
  A verdict is read in the order of modseqs, so what has changed meanwhile is still ahead. Vanished UIDs are all sent again, and the digests check the result as before.
- **Fix, in any other join:** [what has crossed is only named](../joins-that-resume.md) on the next link. That needs both sides to have 1.3.0, and to keep running.
- **Not chosen:** emptying the views on each link saves the report, but a verdict that is longer than a link would still never cross. [Another cure](../cures-that-cost-more.md) broke 181 of 600 seeds.
- **Tests:** `TestARebuildsVerdictGoesOnWhereItBrokeOff`, `TestALargeJoinGoesOnWhereItBrokeOff`.
