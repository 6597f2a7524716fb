# The attack on copy-only links

Fifteen runs of real servers in network namespaces, one of each case, eight at a time on four cores. Each record was held to every promise but those about time.
The build had batched joins, the watermark and snapshots. None lost, doubled or mixed up a message.

| case | runs | result |
| --- | --- | --- |
| A healthy catch-up and a rebuild, at 1,000, 100, 20 and 4 Mbit/s | 4 | No link was taken for bad or stuck. |
| Twelve kills, stops and freezes of one side, on a healthy line | 1 | The same. |
| At 22% loss, clients on one side: kills; stops and a freeze; either disk lost; an old disk | 5 | Held. Two UIDs at most, and a longest wait of 3.6 s. |
| At 22% loss, clients on both sides, and a kill | 1 | **`renumbering` broke** for two messages, with three UIDs each. |
| A peer of 50b7ed17: loss, flapping, one bad path | 3 | Held. |
| A peer of 50b7ed17: an MTU black hole | 1 | **`renumbering` broke** for two, with a wait of 7.6 s. The fix for R15 needs both sides. |

## Open
- **A third UID.** Mail that was withdrawn as the fault began is shown again while the peer has served nobody. If the peer then serves that folder, the join promotes it.
  The second exception in the promises was widened to cover that; the checker was not. The other choice is to hide such mail until the network is repaired.
- **A restart forgets that the network is bad.** If only that side had seen the loss, the sides join for 2 s and part again. That gave the other message its third UID.
- **A planned stop hands over no bodies** on a copy-only link.
- **Nothing bounds how many accounts pull bodies at once** on one. That is from reading; no large backlog was tried.
- Status says "bring the peer back" of bodies that are only crossing.

## Fixed
[R19](../bugs/R19-commands-on-a-copy-only-link.md). Bodies that an interrupted catch-up left awaited are now pulled too; that has no test of its own.

## The checkers
- `visible` gets 10 s after flapping or loss. That is the agreed time to recover, and `linked_after_ms` holds the sides to it.
- `TestBadNetworks` judges no waits, so on real TCP only `twinlab scenario network` guards the 4 s. Its rate fell from 5 to 2 messages a second for the older faults too; we put theirs back.
- `--fault none` judges no waits, but fails if any link ends, which is its purpose.
