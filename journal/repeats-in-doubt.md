# Repeats in doubt

**The problem.** The same bytes within 7 days are a retry, and later a repeat, which is new mail. Sides that are apart give both one identity, and must tell them apart when they meet.
1.2.0 asked the dates and the servers' ages to agree. An age stands still in an outage, so a repeat could still meet its first delivery's tombstone, and be lost (CT2).

| option | what came of it |
| --- | --- |
| The dates alone. | 36 of 600 seeds failed. One wrong clock doubles a retry, or brings it back after its deletion. |
| Dates and ages, with nothing to spare. | 4 of 600 seeds failed. |
| The dates, if the second side had been apart for a window. | 2 of 1,000 seeds failed. |
| **The pair's time:** running seconds, raised to the greater of the two at each meeting. | Chosen. It runs on while one side is down, and no clock moves it. But it proves nothing if the first side was restarted between their last meeting and its delivery, or if both were down. |
| In those cases, file the message. | The records are those of a retry on a machine that booted with an old time. So deleted mail would come back. |
| **In those cases, put it in quarantine.** | Chosen. Nothing is lost or shown twice. It costs a warning, which needs a clock that is a week wrong or a week's outage, and the same bytes on both sides. |

If both messages live, the later goes to quarantine too. They look alike, but a deletion that has yet to cross would take both.

## What went wrong
- The merge mixes the two ages. So one side proved a repeat and filed it, and the other then saw only the dates, and put a third copy in quarantine. The filed one now ends the doubt when it comes.
- A release passes over mail whose UIDL is in use. So the copy in quarantine has the repeat's identity, and not the shared one.
- A meeting with 1.2.0 counted as setting the pair's time, though that release tells none. We found that by reading.
- Each meeting could add a second, so a flapping link made the time run fast. An old disk could make it leap ([SD3](bugs/SD3-the-pairs-time-ran-fast.md)).

Beside 1.2.0 only the ages can prove a repeat. On real servers the rest was kept whichever side was the old one, as quarantine crosses as ordinary facts.

One case gets worse, by our reasoning. A machine that is paused for a week, and none of whose clocks counts that, dates a delivery too early by both measures. Its retry on the peer is then filed as new mail, if they are still apart.

## One identity for an only copy
This was 1.3.0's design. It lost mail, and [has been replaced](a-copy-for-each-folder.md).

A script's copy was named after its folder, so two attempts could be two messages (KN11, KN14, KN15). [One identity](one-delivery-one-identity.md#a-scripts-copies) had been undone only because it met CT2.
Now a delivery's only copy has the delivery's identity, and its fact says where it was filed. Sides whose scripts differ end with one copy, in one of the two folders.

- It waits until the peer has this release, as 1.2.0 would name its attempt after the folder. For a moment only one side may know that, and the old rules then drop the double.
- The first form gave an alias with no script no copy in INBOX, as the identity was taken. A new test found that.
- A filing with several copies keeps the old names, and so can still leave two after a move. A quarter of the simulator's seeds use those names throughout, or few would have doubles.
