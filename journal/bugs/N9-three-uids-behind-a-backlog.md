# N9: behind a backlog on a flapping link, much of a busy folder's mail gets three UIDs

**Partly fixed.** [R1](R1-own-view-on-a-link.md) made it rarer. When it happens, it is as bad as before.

- **Showed:** 2,940 of 7,832 messages in the review. Its program was not kept, so this is a new one of that description, on the fake clock: 50 deliveries a second and a listing a second on each side,
  30 s apart, then ten times 2 s of a 1 Mbit/s link and 3 s of none. The share of 8,002 messages that had three UIDs or more, on both sides together:

  | message | 101206c, 5 runs each | fc338ce and eee2f36 |
  | --- | --- | --- |
  | 200 B | 45 to 73% | 0.4 to 2% in 10 runs, **47 to 59% in 5** |
  | 2 KB | 44 to 68% | 0.5 to 1% in 4 runs, **46% in 1** |
  | 10 KB | 41 to 66% | 0.1 to 0.3% in 5 runs |

  The most UIDs of one message were four before, and five now. Three other rhythms, run once each, gave under 1% on both. Nothing was lost or doubled, and no UID named two messages.
- **Cause:** the leader promotes all that both sides showed, and the link breaks before the peer has stored that verdict. Each side then shows its own UIDs alone, so the next join promotes the whole backlog again.
  That was seen in the listings of one bad run. It is within D9's one new UID for each break on each side, but it is the cascade that B11 forbids. The small shares were not traced; [R11](R11-three-uids.md) would explain them.
- **Fix:** none for this, and none was tried. Once both sides have shown different UIDs a further one is forced, so a leader that is alone again would have to hold back a promotion that its peer may not have.
- **Cost:** none. Clients fetch that mail again each time.
- **Test:** `TestBugN9...`, expected to fail. It has seen nine UIDs in five breaks. The cut must fall within the verdict, so it tells its story six times. With 101206c one story of six failed, and with eee2f36 two.
- **Left:** that cascade. It needs readers on both sides, and links that keep breaking before a folder's verdict has crossed. `test/check` seems to have met it with real processes (seeds 105 and 155: four UIDs on one side).
