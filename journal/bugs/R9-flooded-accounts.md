# R9: readers of a flooded account wait

**Fixed, but for [a limit](../../docs/limits.md#times-and-other-features).** A flood is slowed to what the link carries, and deferred if it has too many connections for that. See also [R14](R14-waiting-for-a-slow-leader.md) and [R2](R2-one-burst-and-then-one-disk.md).

- **Found by:** the review of 101206c.
- **Showed:** with 400 deliveries a second to one account on a link of 64 KB/s, STATUS waited 3.7 to 5.1 s.
- **Cause:** deliveries are acknowledged with a notice, faster than their records cross, and a look must have all that was acknowledged before it. And it takes up to six crossings, each of which queued for half a second behind the flood's bodies.
- **Fix:** a link is *crowded* once the peer has taken over 400 ms to *read* new work, and for 3 s after; for longer while a flood is being slowed and bodies still wait on a path that has not been seen to carry some 500 KB/s. Then no body is pushed, and a delivery is stored as before,
  but its answer is kept back while over 32 of its account's changes, or then bodies, are unconfirmed. So the MTA sends no more on that connection. Nothing is deferred, a slow disk delays nothing, and the wait ends with the link, or 2.5 s after the message came.
  Bodies give way for a second after late work, and a link that is known to be narrow no longer gets a first window again.
  The longest wait in 64 runs was 1.2 s, where with the slowing alone it was up to 3.3 s. After 15 s some 1,100 bodies are on one disk, where 3,000 were.
- **Cost:** that wait, in a flooded account only. On a crowded link every delivery's body takes another round trip. A round trip of over 400 ms looks like a full link.
- **Test:** the tests marked `Bug R9`, the review's among them.
- **Attack:** beside a slow disk, at 60 deliveries a second, a round trip of 300 ms held every answer for 2.5 s, and each pause of the peer's held them for a second after it. The limit was 250 ms; and now a late report counts afterwards only if new work is held back (`TestABusyAccount...`). With 50 a second on each side nothing else changed, nor beside a silent peer. A message's recipients wait together.
  Random bursts on narrow links found that bodies which had given way could stay on one disk, on an idle link, in 4 runs of 413. The window's alarm had always overflowed until it first admitted something, which now mattered (`TestBodiesThatHaveGivenWay...`).
  And bodies that waited for any reason prolonged the crowding. Beside a slow disk some always do, so after one pause of a second every answer took 2.5 s for as long as the flood lasted, on a wide link. Now they count only on a narrow path, and such a pause costs up to 8 s of that (`TestAFloodBesideASlowDisk...`).
  To ask instead whether pings queue made the review's test wait up to 2.6 s: their baseline can itself be measured in the queue.
- **Tried:** pacing the link alone, which only moved the queue. Putting changes ahead of bodies without slowing the flood for those, which left a tenth more mail on one disk.
- **Second fix:** each connection could still bring a message every 2.5 s, which with 600 of them is more than 16 KB/s carry. A crowded link is now *swamped* once it holds back more than the peer reads in 2 s.
  A flooded account's deliveries then get `451 4.2.1`, beyond [32 at a time](N40-deferred-for-the-mail-of-others.md), until there has been no queue for 10 s. In a flood of 15 s the longest wait was 28 to 36 s in six runs, and is 6 to 10 s in sixteen. At 64 KB/s nothing is deferred.
  With a limit of 1 s, half of the mail was deferred there too, for no shorter waits. If the state ended with the crowding, a second wave got in.
- **Left:** the first wave. Six hundred connections bring seconds of work before the link has been seen to be late.
- **Also seen:** in `twinlab chaos --faults all --timing --flood 200`, flooded accounts on the sound side waited up to 8.8 s as its peer began a rebuild ([seeds 913, 1210 and 1403](../checks/after-the-last-fixes.md)).
  Each time the machine was overloaded. One run of 150 s with `--seed 1403 --faults empty-disk,metadata`, on four busy cores, logged why each call waited. Three commands took over 3 s, all as one disk was lost.
  The longest, 4.6 s, was a listing of 10,281 messages, and a sum: 1.8 s before the peer was killed, 1.5 s of the lease until it was back, and 1.3 s on the new link.
  There the sound side can't go alone, and needs the greeting and the empty side's bid before it can lead. No single call was logged as waiting 2.4 s.
  So this is not the flood's queue, but a lease on top of an overloaded machine's work. The 9 s, at a load of 200, did not recur; that they were the same is an inference.
