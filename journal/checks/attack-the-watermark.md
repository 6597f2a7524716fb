# The attack on the watermark

Somebody who did not write [the watermark](../watermark.md) tried to make a pair say "safe" with a body on one disk. It never did.
What broke was the opposite: mail that was on both disks, and was not known to be.

## What broke
| bug | |
| --- | --- |
| [C30](../bugs/C30-renumbering-in-a-long-stream.md) | New UIDs, after a disk was lost in mid-stream. |
| [C31](../bugs/C31-operator-waited-for-the-stream.md) | An operator's change waited for the whole stream. |
| [C32](../bugs/C32-countdown-stood-still.md), [C33](../bugs/C33-whole-backlog-counted-as-lacking.md) | Status counted bodies that had crossed. |
| [C34](../bugs/C34-left-the-queue-before-it-was-safe.md) | An older hole: mail that was never recorded as safe. |

Two more came from reading, and are mended without a test. A body that went from awaited to lacking was for a moment in neither total. And the sweep wrote to a full disk.

## The runs
The random stories are `TestSafeMeansOnBothDisksWhateverClientsDoInMidStream`. Clients copy, move, expunge and fetch, within and between accounts, while apart and in mid-stream. Each story has up to four
cuts, losses of power, empty or restored disks, or recoveries. Once a side says "caught up", the link and both sides' power are cut, and each is read alone. With the check before the watermark taken out, 3 of 60 fail.

| what | runs | result |
| --- | --- | --- |
| Random stories, before the fixes | 760 | held |
| The same, with accounts set aside | 200, and 300 after the sweep was added | 3 and 15 showed C34 |
| The same, after all fixes | 300 | held |
| The same, with accounts set aside, before the watermark | 300 | 9 failed: 2 with C34, and the rest were not all examined. In the one that was, a side lacked bodies after the loss of power. Probably their entries were not yet synced, as they now are. |
| `twinlab chaos --seed 1 --duration 4m --outage 4s --flood 300`, before the fixes | 1, with 38 faults | held |
| test/check with an operator: `withdraw`, `backlog`, `kill-linking` and lost disks | 1 before the fixes, 1 after | held |
| `twinlab bench catchup`, `wide` and `rebuild`, of 45,000 messages, before the fixes | 2 | both sides were read alone |
| Processes with 50b7ed17 on either side, both or neither, killed in mid-stream, upgraded or not, and killed again once safe; before the fixes | 8 outages, 8 rebuilds | side b exported every message alone |
| Side b's room for bodies runs out in mid-stream | 1 | not safe until there was room |
| A rebuilt account of 102,600 messages is opened after a cut | 1 | one step of 0.56 s, on busy cores |

Not tried in mid-stream, beyond what chaos and test/check do by chance: moves between pairs, undelete, spares, backups, damaged bodies and collection. The first four were only read, and the last two have stories of their author's.

A wrong guess: the first test of C30 took it that the bodies stored first cross first. It failed in 10 of 20 runs on the code before the watermark, as the parts of one offer cross in any order.
Now a client fetches them. It then passed 10 of 10 runs on that code, failed 5 of 5 before the fix, and passed 20 of 20 after.

## The tests that were changed
| where | change | verdict |
| --- | --- | --- |
| The simulator's client | A side alone may hide a message that is awaited, as well as one that is lacking. | As strict: the body must still be truly absent. |
| body: `contents_test.go`, `wrong_bytes_test.go` | They ask a sieve, as `InUse` is gone. | As strict. |
| body: `sweep_test.go`; `TestSeeds`; the mutations | More is asserted. | Stricter. |
| protocol's rig and fuzzer, bodysync's rig | New parameters. | The same. |
