# S92: deliveries of large mail waited for a young link, however wide

**Fixed.**

- **Found by:** [tracing](../short-commits.md) `bench catchup --shape rebuild --mean 180000`, whose 12 slowest acks, of 624, all came in its first quarter of a second.
- **Showed:** if a side came back after 0.6 to 1.8 s, its deliveries of large mail waited for all of `peer.wait`, and were then answered with the body on one disk.
- **Cause:** on a link that comes so late in a silence, [no body is asked for](../checks/second-design-tests.md) in the first half second, as on a narrow path that would end it. A body that is too large to push on a new link has to be asked for.
- **Fix:** that wait ends once the path has been seen to be wide. The backlog's bodies start sooner too. Until enough has crossed to show that, it is as it was.
- **Test:** `TestLargeMailIsPulledAtOnceOverAWideLinkThatCameLateInASilence`, where it took 250 ms. At 0.2, 0.6, 1 and 3 MiB/s, with 12 lengths of silence each, no link ended, before or after.
