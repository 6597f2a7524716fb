# Joins that resume

**The problem (S56).** Outside a rebuild, an account's report and its verdict had to cross on one link. With 8,191 new messages on each side, and links that end after 70 KB, a catch-up of 324 KB had not ended after 18.

## Options
| option | what came of it |
| --- | --- |
| A follower reports only how far it has got | [181 of 600 seeds failed](cures-that-cost-more.md): its views may have numbers of its own. |
| The leader keeps a gathered report from link to link | Not built. It needs a handshake on the report's revision, and leaves the draft and the verdict. |
| Join again from the start, but send no byte twice | Chosen. It is only a way to spell a frame, so no rule changes, and the simulator has nothing to learn. |

Both sides keep the long frames of a catch-up, up to 64 MiB, until the pair is current. A new link begins with a list of those that each still has. A frame then names the stretches of them that it repeats.
That happens only while frames are packed, so a wide link pays nothing. Accounts share no stretches, for the reason that they share no dictionary.

## Each step, in links of 70 KB on the fake clock
| | a split brain | 16,383 messages on one side | four smaller accounts |
| --- | --- | --- | --- |
| each side keeps what it has been sent | over 18 | 12 | over 18 |
| and what it has sent, as a report repeats what has come of a verdict | 25 to over 40 | 9 to 10 | 11 to over 40 |
| a frame waits for the peer's list | 22 to 24 | 7 to 8 | 8 to over 40 |
| a stretch goes on after a few bytes that differ | 5 | | 3 to 5 |

**Wrong guesses.** We meant to hash chunks of 2 KB. But each frame's head differs, so a fifth of it would have crossed again.
We also took it that facts resume, and need none of this. With several accounts they didn't: the confirmation of our facts queues behind the peer's own, so no link got that far. And a change that is sent again differs in a few bytes, so no long stretch matched.
The last step cured that. It also lets a draft name the facts' identities, and a verdict the draft's entries.

**What is left.** The split brain took 5 links only in two runs of three, until [the heads were packed](bugs/TA3-a-resumed-join-could-stall-on-its-heads.md). Each link still carries its handshakes, and a head and an answer for each part of 256 entries, and each side reads its views again. Nothing outlasts a restart. A 1.2.0 peer gets whole frames.
