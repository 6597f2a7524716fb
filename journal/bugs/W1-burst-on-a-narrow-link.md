# W1: behind a burst on a narrow link, every account's clients wait

**Partly fixed, and [a known issue](../../docs/known-issues.md).** It is no limit: the queue is of our own making, and smaller floors cut the wait to a fifth.

- **You see:** Every IMAP client waits during a burst of mail.
- **When:** The link carries under 64 KB/s, and heartbeats queue behind the burst. At 16 KB/s a wait can exceed a minute.
- **What to do:** Widen the link.
- **Found by:** fixing N10.
- **Showed:** at 16 KB/s with one queue, a thousand deliveries at once made a listing of another account wait 22 to 28 s. If the sender dies meanwhile, its peer's clients wait until the queue is empty.
- **Cause:** leases cross behind the burst. Since [N10's fix](N10-a-burst-ends-a-narrow-link.md) the link stays for as long as bytes come, where it used to end after 6 s.
- **Fix:** new work is paced by what the peer has read, as N10's page says. In 14 runs the same listing took 6 to 32 s, with a median under 7; before, 11 to 28 s, with one of 24. One further run took 43 s, so the worst case is no better.
- **Second fix:** a calm link is not measured, so its first 128 KiB of bodies were pushed in the hope that it is wide. That is now 16 KiB, and then twice the most that has crossed in a round trip and 250 ms.
  The longest of twelve listings during the burst, in seconds, for three runs each:

  | | 16 KB/s | 32 KB/s | 64 KB/s |
  | --- | --- | --- | --- |
  | before | 70, 36, 8 | 3.7, 5.1, 9.1 | 1.4, 1.2, 0.4 |
  | the smaller hope (chosen) | 45, 27, 30 | 1.7, 4.8, 2.9 | 0, 0, 0.3 |
  | and a first flow of 4 KiB, not 16 | 13, 18, 9 | 2.9, 1.9, 2.1 | |
  | and instead a least window of 8 KiB, not 32 | 6, 43, 48 | 7.6, 3.4, 6.4 | |
  | and both | 4, 9, 6 | 2.0, 1.9, 1.0 | |
  | and both, with half a second of flow | 11, 8, 4 | 1.7, 2.5, 1.8 | |

  So the hope was not the main cause at 16 KB/s, as we had guessed. The floors are, and none of the trials reached 3 s. They were kept: a smaller first flow costs every burst on a long link two more round trips.
- **Cost:** see N10. And a link's first message or two of over 16 KiB take another round trip.
- **Test:** the tests marked `Bug W1`.
- **Left:** a second of new work each way and one body make a round trip of over a lease, so each lease has run out when it comes. A side that has no lease can't know that its folders are current.
  In twelve more runs at 16 KB/s the listing took 9 to 76 s, with a median of 32.
