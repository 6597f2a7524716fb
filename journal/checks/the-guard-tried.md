# An independent test of the guard for unread changes
Of b034ed78, 614903fc and 7522efd9, on real processes, at fea295c3 and 2d77e616. The finds were run again at 43c93215. No power was cut.

## Finds
| id | rank | worse than 1.3.0 | what |
| --- | --- | --- | --- |
| GV1 | 2 | yes | The guard sticks on a new disk if its peer reads and drops the stream before that disk has listed the stand-in. |
| GV6 | 2 | yes | `host lost` doesn't end the guard if no host is left to be the stand-in. |
| GV3 | 3 | yes | With the stand-in down, a planned change of disk defers all forwarded mail, though the witness is clear. So can an upgrade. |
| GV4 | 2 | no | The survivor lifts its guard though its peer's witness knows of a missing stream, and forwards by an old script. |
| GV5 | 2 | no | With `keep_deleted = 0`, an expunge destroys mail whose hold is unread. |
| GV2 | 2 | no | `verify` said "whole" beside an unread stand-in. It holds at 43c93215. |

## The old scripts, once each at fea295c3
LG1 to LG5, LG8 to LG11, LG13 to LG15, K167, KL1 to KL4, KL14 and FH4 hold. **FH14 and LG6 still show.** LG7 and LG12 were not run.

## What held
- 67 losses of a disk or a machine under load, with the peer linked, killed, cut off or returning, with the folder and with a third machine. No delivered or discarded message was missing, no discarded one was doubled or in INBOX, and forwarded mail was taken after each. Nine ended with a false alarm, each within seconds of a restart of the lost side (LG6, TA1). That alarm raised no guard.
- 3,162 discarded messages through 16 cuts, half beside 1.3.0: none ever showed in the peer's INBOX, and both bins had as many as were answered.
- Once each, no guard: a new pair whose stand-in is away; a crash beside that; a retirement beside that; a rolling upgrade after an old loss, with the stand-in up; a pair with no stand-in; a drain while the stand-in's host is stopped. Two healings ended it by themselves.
- The ways out: taking the stand-in out of both sides' settings, with restarts (and `loss acknowledge` if the witness had lodged changes); `host lost`, with a spare host; `admit --discard`, on the side that keeps the stream; `admit --keep-changes` for two runs, with a kill in the middle. A kept stream's guard outlasted restarts with the stand-in away.
- A loss with 1.3.0 as the survivor, and as the lost side, brought mail, deleted mail and account commands back.
- Restarts recalled no lodged command over later edits by hand. A lost system disk's commands came back from a stand-in that was late.
- `export` exits with 1, and `backup` warns, while the guard is up. `loss acknowledge --alone` spared messages whose bodies were only in a stand-in.

## Tests that were changed
| test | verdict |
| --- | --- |
| standin/alarm_test.go | As strict: `Unchecked` has become part of `Unheard`. |
| standin/wipe_test.go | As strict: it asks `Wipe().Keep` itself for the words. |
| standin/main_test.go | Stricter: at rest the guard must allow `GiveUp`, and a judge ends each story. |
| standin/copies_test.go | Follows the new `Take`. Its mock now ignores what isn't trusted, which is stricter. `giveUp` spares only the control from the new judge. |
| standin/bounds_test.go | `giveUp` spares erased mail from the new judge. Rightly. |
| roster/memos_test.go | As strict: it follows the new `Take`, and tries both lower degrees of trust. |

## Claims beyond the code
- stand-in.md says that nothing is "called complete" meanwhile. `seed` exits with 0 and no warning, and `backup` with 0 and a warning. The layout test exempts both on purpose.
- "Take it out of both sides' settings" needs restarts, and `loss acknowledge` if a witness had lodged changes. Neither status nor stand-in.md says so. "Run `twinbox host lost`" is GV6.
- Status says that "bounces" wait. So does all mail that a script redirects, even with `:copy`.

## Leads
- Beside a drill's kept stream, one side was guarded and the other answered 550 six seconds later. By reading, it asks only every 30 s while it knows of no loss.
- After `declare-gone` for a peer that has lost only its data disk, the guard ignores the folder there, and a new account's mail got 550. The command warns against that use.
- By reading: a new disk that is left alone by `declare-gone` before its peer has dropped the stream keeps `undropped` until a link, and so sends none of that peer's redirects.
- Not tried: the end of the day's patience, a full disk under the guard, two third machines, changes of key, and the off-site copy's status.
