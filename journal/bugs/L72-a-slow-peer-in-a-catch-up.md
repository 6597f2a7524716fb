# L72: a slow peer that was catching up held up accounts that had not changed

**Fixed.** It is what [Z12](Z12-peer-whose-reads-hang.md) left.

- **Found by:** a review of the promises' limits.
- **Showed:** b has served alone and restarted, and its reads take 1.8 s each. A read on a, of an account that neither side had changed, took 16 to 36 s.
- **Cause:** the read needs b's bid, which comes from b's disk, behind the catch-up's reads. A side ceded from memory only once it was through its queue, as until then the account might be in it.
- **Fix:** a catch-up first reads the queue's names, and keeps their hashes (`KnowQueue`). The side then cedes any account that is not among them and has had no bid.
  We had thought that the names must be kept true as clients add to the queue. They need not: on a link every change makes a bid or a notice, and a live mark is in the queue too.
- **Traps:** a side that is still alone must stop being so for the account that it cedes, or it would show its own view as soon as a young link ended.
  A request can come before the names are read, so it is remembered. 1.1.0 forgets an early one, so it is made again when the peer is through.
- **Cost:** one more pass over the queue for each link, and 8 bytes for each account in it. In a busy catch-up more accounts go ahead under a mark. It takes this release on both sides.
- **Still waits for the slow disk:** that one pass, which is in the cache after a start, and the steps that were running as the link came up. In a rebuild nothing is ceded.
- **Test:** `TestASlowPeerThatIsCatchingUp...` (stories), `TestASideThatIsCatchingUpCedesOnlyWhatIsNotInItsQueue`, and two mutations.
  The simulator seldom cedes, so 4,000 seeds also ran on a build that asks at once and delays one message in seven by up to a second. They ceded 1,007 leads and gave no wrong answer. Seven missed a time limit by under a second.

One run of `twinlab scenario slow-disk --when partition` [had a wait of 4.4 s](../checks/bully-and-scenarios.md) just after the link came back. It may have been this bug, but that has not been shown.
