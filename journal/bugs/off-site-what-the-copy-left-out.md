# off-site: what the off-site copy left out, or kept quiet about

**Fixed,** but for two cases that the promise leaves out.

- **Found by:** a check of the documented limits.

| showed | now |
| --- | --- |
| Damage to either end of an encrypted pack lost all of it. | Fixed: see [K60](K60-damage-off-site-cost-sound-mail.md). |
| Nothing warned until a first side had been copied, so a follower that never finished went unnoticed. | Fixed. A side notes the follower's first request on its disk. Status and `TwinboxOffsiteUnfinished` warn from then on, until the copy is whole or `--unfollow` is run. |
| Once the follower had mended damage, nothing said that earlier times might not be restorable. | Fixed. Each tidying finds the last time that needs a damaged or missing object, and status shows it. It is no warning: nothing can mend it, and it lasts for up to three weeks. |
| What a side takes alone while it is being refilled is not copied. | Not built. A point is a whole side, and a restore takes the newest. One of a half-filled side would hide the whole one before it, from 1.1.0 too. It needs a second kind of point. The promise leaves this case out, and an empty side's status now says that it is not in the copy. |
| A fleet's copy has no accounts. | Not built, for the reason in [D85](D85-a-fleets-copy-silently-lacked-the-accounts.md). |

- **Cost:** status is a warning for as long as the first copy takes.
- **Tests:** `TestASideKnowsOfAFirstCopyThatNeverEnds`, and `TestEachCallOfTheTargetIsSpoiltInTurn`.
  That fails, hides and damages each listing, read, write and removal of a story in turn, through copying, checking, a restart and pruning. Every time that status vouched for must then give its very mail from that side's copy.
  Only a write that the target falsely called done may cost a time, and only if status has said so. `-fault-seed` chooses other bits and objects.
- **What it doesn't show:** such a write is noticed only by the next tidying or, if the object is there, by `backup --check`. A follower that restarts forgets a lost point that no other rests on.
