# V21: a full line with a short queue is taken for a bad network

**Open.** It came with [copy-only links](../copy-only-links.md): 50b7ed17 kept its link on such a line, in one run.

- **Found by:** [L60](L60-a-one-way-flap-passed-for-a-stuck-connection.md)'s runs, and again by `twinlab scenario network --fault none --mbit 2 --queue 10ms --length 15s --seed 9308`.
- **Showed:** nothing was wrong but the load, yet the sides went apart. Clients of a missed mail that b had taken, 49 messages got a second UID, and the sides had not linked again after a minute.
  No message was doubled or mixed up. The runs that end so don't reach the check that all mail is kept.
- **Why it is a bug, and no limit:** the promises do call the sides apart while the network loses over a tenth of its packets. But they also say that a narrow link or a backlog renumbers nothing,
  and here the pair's own mail causes the loss. It lasts as long as the backlog does.
- **Cause:** a queue of one or two packets drops 10 to 25% of the small ones too. It adds 4 to 16 ms to a round trip, and at that width the sampler wants 15 ms or more before a queue explains loss.
- **Tried:**
  - *Calling a path full when it carries near its best rate.* The samples ruled that out. Full lines of 1 to 4 Mbit/s carried 30 to 240 KB/s, and a wide one that lost 20% carried 10 to 320.
  - *Taking 4 ms for a queue while large packets are being lost,* except on a copy-only link ([the patch](V21-a-full-line-with-a-short-queue.patch)). On a calm machine random loss adds 3 ms at most.
    But a busy one adds the rest, so real loss went unnoticed. And on three of the full lines a FETCH then outwaited its client. These are runs of 15 s, up to 25 at once on six cores:

    | | 8 full lines: link ended; mail renumbered; a stale folder | 24 bad networks: a wait over 3 s | longest, s |
    | --- | --- | --- | --- |
    | as it is | 5; 5; 4 | 2, both flaps | 3.8 |
    | with the patch | 0; 0; 0 | 12 | 9.3 |

    Lossy networks are commoner than such queues, so we left it out. One of the five links ended in another way, after 8 s of silence on one connection, and a message had three UIDs.
- **What a cure needs:** an experiment, where now there is a guess. Both sides hold back their bodies for a sample or two, and only loss that goes on counts. That has not been built.
- **Test:** `TestAFullLineWithAShortQueueIsNotTakenForABadOne`, which is expected to fail.
