# MU1: a side that isn't heard lists mail whose body it can't get

**Open.**

- **You see:** A FETCH waits up to 2 s and fails. The message returns under a new UID.
- **When:** The peer has just taken it, and has stopped hearing this side.
- **What to do:** Repair the link.
- **Found by:** `twinlab bench failover --events mute`, where users who keep to the survivor should wait 400 ms at most. Reads took 1,013 to 1,893 ms. The two that were traced had spent that in `obtainAll`.
- **Cause:** the peer pushes bodies only while it gets reports of what has arrived, so it stops after a quarter of a second. It goes on sending the facts. This side numbers and lists them, and its request for a body is never heard.
  It waits for as long as the link lives, and then [hides the message](../../docs/runbook/lost-mail.md).
  1.2.0 does the same. At [one schedule](../who-uses-an-account.md#counted-on-whole-servers) it withdrew 163 such UIDs, and this release 169.
- **Tried:** no cure was built. These were weighed:
  - Hide the message as soon as the peer is silent. Each stall of 250 ms would then renumber mail, where now it takes a lease.
  - Go on pushing. TCP gets no acknowledgements either, so its window ends that, and the bodies' connection fills first.
  - Give no UID, beside a silent peer, to mail that lacks its body and came with a late notice. The promises allow that, and it is the way to go on. But it changes what `withholds` means on a link, and needs a rule in the simulator's judge.
    It would not help a follower, whose leader has issued the UID already.
- **Test:** `TestASideThatIsNotHeardHoldsUpNoReaderOfItsOwn` is expected to fail.
