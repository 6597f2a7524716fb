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

## Fixed
[R19](../bugs/R19-commands-on-a-copy-only-link.md). Bodies that an interrupted catch-up left awaited are now pulled too.

Four more findings were fixed afterwards, and these runs were not repeated:

- [R20](../bugs/R20-unbounded-pulls-on-a-copy-only-link.md): any number of accounts pulled bodies at once on a copy-only link.
- [R21](../bugs/R21-a-stop-on-a-copy-only-link.md): a planned stop handed over no bodies on a copy-only link.
- [R22](../bugs/R22-a-restart-forgot-a-bad-network.md): a side that restarted forgot the bad network, and joined for 2 s.
- [R23](../bugs/R23-status-for-bodies-that-are-crossing.md): status said "bring the peer back" of bodies that were only crossing.

## The checkers
- `visible` gets 10 s after flapping or loss. That is the agreed time to recover, and `linked_after_ms` holds the sides to it.
- `TestBadNetworks` judges no waits, so on real TCP only `twinlab scenario network` guards the 4 s. Its rate fell from 5 to 2 messages a second for the older faults too; we put theirs back.
- `--fault none` judges no waits, but fails if any link ends, which is its purpose.
