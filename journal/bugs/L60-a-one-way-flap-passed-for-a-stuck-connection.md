# L60: a one-way flap passed for one stuck connection, and held commands for 4 s

**Partly fixed, and [a known issue](../../docs/known-issues.md).** It is no limit: a server could take any link that holds a client for 2 s for a partition. That renumbers mail on a link that is only narrow, so we go by TCP.

- **You see:** Commands wait while the network flaps.
- **When:** The sides have not recognised the flap. As one begins, a wait can reach 4 s. Behind a TCP proxy they never do.
- **What to do:** Repair the link, or cut it.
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
- **Second fix:** in a run that waited 4.06 s, b had five relapses, but its large packets were being lost too, which excuses a stall. Then a ended the link as stuck, and b agreed to another.
  Now a side whose link is abandoned, by either, finds the network bad if it has four relapses. The link is ending anyway, so no sound one is lost by that.
  In 24 runs, towards a and b at 2 and 20 messages a second, the longest wait was 2.1 s, and the median run's 1.2. No message had three UIDs. Eight runs with one bad path in four all got a full link at once.
  Six more flaps, beside other tests and with the last of V21's changes, waited 0.9 to 3.02 s.
  On starved cores the lab's own line queues, which passes for a full one: before this fix, 5 of 24 such runs waited over 4 s, and up to 6.1. They were not repeated.
- **Test:** `TestALinkThatIsStuckAmongRelapsesIsNotMadeAgain`. `TestAOneWayFlapIsNotTakenForOneStuckConnection` replays one of the runs.
- **Left:** a flap in which every connection's retries happen to be lost looks like one break, and still gets a second link. Behind a proxy TCP shows nothing, and stalls of a second end no link: `TestAFlapThatIsNotRecognisedDelaysNoClientForLong` is expected to fail, with a wait of 8.4 s.
  Six of the full lines, of 1 and 2 Mbit/s with queues of under two packets, were taken for bad by the older score, as [the runbook](../../docs/runbook/bad-network.md#limits) warns. Three of those runs broke `renumbering` and `visible`, and two had not linked again after a minute.
