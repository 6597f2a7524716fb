# S70: on a very narrow link, pings that had piled up passed for a long round trip

**Fixed.**

- **Found by:** `TestStatusShowsARebuildsRecordsAdvancing`, in between 1 of 12 runs and 1 of 100.
- **Showed:** status gave only two percentages. The log had the reason: at 11 KB/s the link ended in mid-rebuild for want of a heartbeat, and the snapshots began again.
  That happened in 15 of 120 runs, which all passed.
- **Cause:** a ping went with nearly every piece. Where connections take turns, each ping waited for a piece, so ten piled up. Every 8 s the window empties the path and measures the round trip again,
  but it waited only for the pieces. The next ping stood behind the old ones, and took 1.2 s instead of 0.1. A second of queue then counted as good time, so [the hope](S57-a-rebuild-that-held-up-the-heartbeats.md) rose past 16 KB, in all 120 runs.
  In the run that we read, a later measurement gave 5.8 s, and the hope reached 64 KB.
- **Fix:** the path is empty only once the pings have been answered too.
- **Tried, and dropped:** also keeping to one ping at a time on a very narrow path. It gained 0.6 s of 104, which is not worth a rule.
- **Test:** `TestPingsThatQueueBehindEachOtherDoNotPassForALongLine`, whose queue was 3.2 s without the fix.

**The price:** that story's rebuild takes 104 s instead of 100, as the window now stays as small and as evenly paced as it was meant to. A run that lost its link took 119 s.

**That story has a second cause, which is open.** It has since failed in 1 of 244 runs, with its link unbroken, having shown only 0% and 33%.
The percentage moves by whole accounts, and the last two probably ended within a second. It should count the extracts that have crossed.
