# L60: a one-way flap passed for one stuck connection, and held commands for 4 s

**Fixed**, as far as 48 runs can show.

- **Found by:** [the promise check](../checks/after-the-faster-catch-up.md#what-broke), with `twinlab scenario network --fault flap --towards a --rate 2`.
- **Showed:** commands waited up to 3.98 s as the fault began.
- **Cause:** in a flap the good samples cancel the bad ones, so the score of losses stayed at 20 to 55, under the 60 that makes a network bad. One connection stalled throughout, so there was no second stall either.
  After 2 s the link was ended as stuck, as for one bad path. Clients then waited for a second full link, until that had shown the network to be bad.
- **Fix:** a stall of 0.7 s makes the network bad if five of the last twelve samples were *relapses*: they lost over one small packet in ten, though the path worked in that sample or the one before.
  One break or one bad path loses its packets all at once. The rule was chosen by replaying the samples of real runs:

  | fault | runs | most relapses during a stall |
  | --- | --- | --- |
  | one break of 1.1 to 1.8 s | 16 | 1 or 2 |
  | one bad path in four | 22 | 0 to 3 |
  | a full line of 1 to 6 Mbit/s, with a queue of 10 or 20 ms | 14 | 0 |
  | loss of 3%; of 7% | 12; 12 | 0; 0, but 5 in one run whose link ended anyway |
  | the flap | 24 | 5 to 9, but 4 in one |

- **Tried:** four of the last eight, counting only those that follow a sample in which the path worked. It looked cured until the flap was turned round. These are runs of 7 s, eight at a time on three cores:

  | | runs | a second full link | waits over 3 s | longest, s |
  | --- | --- | --- | --- | --- |
  | before, towards a | 24 | 10 | 2 | 3.98 |
  | four of eight, towards a; b | 24; 8 | 4; 2 | 0; 1 | 2.59; 4.10 |
  | five of twelve (chosen), towards a; b | 24; 24 | 1; 2 | 0; 0 | 2.43; 1.98 |

  To count any loss, or any sample in which nothing moved, took some bad paths for flaps.
- **Cost:** one break on a link that already loses nearly a tenth of its packets may keep the sides apart for 5 s.
- **Test:** `TestAOneWayFlapIsNotTakenForOneStuckConnection` replays one of the runs.
- **Left:** a flap in which every connection's retries happen to be lost looks like one break, and still gets a second link. [The limit](../../docs/promises.md#times-and-other-features) for a link that stalls again and again stays.
  Six of the full lines, of 1 and 2 Mbit/s with queues of under two packets, were taken for bad by the older score, as [the runbook](../../docs/runbook/bad-network.md#limits) warns. Three of those runs broke `renumbering` and `visible`, and two had not linked again after a minute.
