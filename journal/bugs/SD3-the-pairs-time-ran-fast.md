# SD3: the pair's time ran fast or leapt, and a retry was filed twice

**Fixed.** It was in no release: 1.2.0 has no pair's time, and its rule, the ages, took this case for a retry.

- **Found by:** the simulator's seed 8100040117.
- **Showed:** b's clock was 1,000 hours ahead, and the link kept breaking. Each side took one delivery, 6 s apart, with a retry window of 8 s. [The pair's time](../repeats-in-doubt.md) had counted 9 s, and so confirmed the wrong dates. Both sides filed the retry anew, and INBOX showed it twice.
- **Cause:** a meeting raised each side's time to the peer's, in whole seconds. The sides' seconds end at different moments, so each in turn seemed a second ahead, and the other overshot it. On real servers, a hello that was made later than ours added that delay too. Each meeting kept the gain. With a window of 7 days it takes a clock that is a week wrong, and a retry that is late by all but that gain.
- **Fix:** a side compares the peer's time with its own as of when the peer's hello comes, and stays a second short. So it never passes the peer, and the greater of the two never runs fast. A side may now lag by under 2 s and the hello's journey, so the proof of a repeat asks for 2 s more.
- **Wrong guess:** the rebuild, and its pins. It only kept the two attempts apart.
- **A second way** (seed 8200050984): both disks were lost, so the pair's time began again. One side took a delivery at 2 s by it. Then an old disk turned up with 36 s, and the retry was that much later. Now the pair's time proves nothing for a retry window after a lost disk, and a true repeat waits in quarantine then.
- **Left:** two such attempts that first meet over a window after the rebuild. To rule that out, one lost disk would have to end the proof for good.
- **Test:** `TestMeetingsDoNotMakeThePairsTimeRunFast`, and both seeds.
