# N9: behind a backlog on a flapping link, much of a busy folder's mail gets three UIDs

**Fixed, but for [a limit](../../docs/limits.md#2-both-sides-serving-while-apart).** A link that ends while the bulk of a promotion is crossing now promotes nothing. One that ends in the moment after still does.

- **Found by:** the review of 101206c.
- **Showed:** 2,940 of 7,832 messages in the review. Its program was not kept, so this is a new one of that description, on the fake clock: 50 deliveries a second and a listing a second on each side,
  30 s apart, then ten times 2 s of a 1 Mbit/s link and 3 s of none. The share of 8,002 messages that had three UIDs or more, on both sides together:

  | message | 101206c, 5 runs each | after [R1](R1-own-view-on-a-link.md) | with drafts, 15 runs each |
  | --- | --- | --- | --- |
  | 200 B | 45 to 73% | 0.4 to 2% in 10 runs, **47 to 59% in 5** | 0.3 to 3% |
  | 2 KB | 44 to 68% | 0.5 to 1% in 4 runs, **46% in 1** | 0.2 to 2.4% |
  | 10 KB | 41 to 66% | 0.1 to 0.3% in 5 runs | 0.1 to 0.6% |

  The most UIDs of one message were five, and are now three. The small shares were not traced; [R11](R11-three-uids.md) would explain them.
- **Cause:** the leader promoted all that both sides showed, and the link broke before the peer had stored that long verdict. Each side then showed its own UIDs alone, so the next join promoted the whole backlog again.
- **Fix:** the entries cross first, without their numbers, as a *draft* in the follower's memory ([draft.go](../../internal/core/protocol/draft.go)). Only then does the leader promote, and its verdict names them in runs:
  under 2 KB for 2,200 messages, where it was 88 KB. On the link it shows nothing until that is acknowledged. A draft is only a spelling, so no rule of numbering has changed.
  Staging the verdict on the follower's disk was weighed. It leaves the same last message, and a side that is alone would need rules for a verdict that it holds and has not applied.
- **Cost:** peer protocol 12. If a join promotes something and has over 32 changes, it takes a round trip or a few more, and 80 bytes of memory a message on the leader and 130 on the follower.
  The leader's clients now wait as long as the follower's, for up to 15 leases: behind 5,000 messages of its own at 1 Mbit/s, 6 s where it was 1 s. In one run each of `scenario size --of promotion --messages 10000`, the owner waited 4.7 s before and 6.2 s after.
- **Test:** the tests marked `Bug N9` in `protocol`, which fail without drafts, and in `test/stories`, whose cut follows the leader's answer and so tests the wait. 32,000 simulator seeds from 540000001 held, with 20,916 parts of verdicts in runs.
  So did `twinlab chaos --flood 200`, and `test/check` with 101206c as either side. `test/check` under `withdraw,flap,slow-join,reset` found no cascade in 65 rounds, and R11 once.
- **Attack:** the wait broke. Beside a follower whose syncs took 0.9 s or 1.5 s, a healthy leader's clients waited 3.6 s and 6 s, where they had waited 0.9 s and 1.5 s. Nor had it any limit.
  `test/check -faults starve` broke D16 in two runs of two, and in neither without drafts.
  Now heartbeats say when a side lags: its disk has stalled for a quarter of a second, or its timer was late by half of that (Signal tag 27). If either side does, or after 15 leases, a client that waits ends the draft, and the join goes on as before drafts.
  Under `starve` the waits now match those without drafts: up to 2.2 s beside a starved follower, and 3.7 s beside a starved leader, in 2 rounds of 13 over 3 s either way (limit 4).
  Deletions, long keywords and a request for the lead, after each message of a join, broke nothing. Renames, withdrawals and moves in a draft were left to the simulator.
- **Left:** a link that ends between the leader's promotion and the follower's storing it. That takes the path's queue (a second at 128 kbit/s) and both sides' writes, which do grow with the backlog.
  Entries with over 128 bytes of keywords are not drafted, nor is anything for a peer on 11, nor the rest of a draft that a client has ended. `TestLinksThatEachEndAtTheVerdictItself...` allows one promotion for each such link.
- **Why some moment must be left:** a side that is cut off must serve (B9). At first each would show its old UIDs, and in the end both would show the new. A side changes only by its own steps, so one of them
  changes first. If the link ends then, a client that goes from that side to the other is told that the new UIDs are gone, and they may never return (B6).
