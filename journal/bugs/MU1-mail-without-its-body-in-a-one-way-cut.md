# MU1: a side that isn't heard lists mail whose body it can't get

**Partly fixed.** Users who are connected no longer meet it, but for mail of the first quarter second.

- **You see:** A FETCH waits up to 2 s and fails. The message returns under a new UID.
- **When:** The peer has just taken it, and has stopped hearing this side. The reader has logged in since, or the message is large, and came just at the cut.
- **What to do:** Repair the link.
- **Found by:** `twinlab bench failover --events mute`, where users who keep to the survivor should wait 400 ms at most. Reads took 1,013 to 1,893 ms. The two that were traced had spent that in `obtainAll`.
- **Cause:** the peer pushes bodies only while it gets reports of what has arrived, so it stops after a quarter of a second. It goes on sending the facts. This side numbers and lists them, and its request for a body is never heard.
  It waits for as long as the link lives, and then [hides the message](../../docs/runbook/lost-mail.md).
  1.2.0 does the same. At [one schedule](../who-uses-an-account.md#counted-on-whole-servers) it withdrew 163 such UIDs, and this release 169.
- **Fix:** a side that [may go solo](../who-uses-an-account.md) does so in place of taking such records (`Place.partsBefore`). To its clients the cut is then one in both directions, and the peer sends the records again in the next sitting.
  That needs no new message, and no new excuse in the judge. It helps a follower too, as the verdict is passed over with the facts. The next sitting always takes them, or a narrow link that often seems silent might never get on.
- **Cost:** an election and a join for such an account, if the peer had only stalled and its records have overtaken a body.
- **Left:**
  - An account with no session, and no command in the last lease, takes the records. Each account is in its home's sole use from the start, so one stall could otherwise cost thousands of elections. That is by reasoning, and was not measured.
  - So does one whose mail came with an ordinary notice, or before this side found the peer silent. The promises say that such mail is shown. Its body has usually been pushed.
- **Weighed:**
  - Hide the message as soon as the peer is silent. Each stall of 250 ms would then renumber mail, where now it takes a lease.
  - Go on pushing. TCP gets no acknowledgements either, so its window ends that, and the bodies' connection fills first.
  - Take the records, and give that mail no UID. That changes what `withholds` means on a link, and would not help a follower, whose leader has issued the UID already.
- **Test:** `TestASideThatIsNotHeardHoldsUpNoReaderOfItsOwn` and `TestOnlyASideThatMayGoSoloPassesOverMailWithoutItsBody`. `TestASideThatIsNotHeardHoldsUpNoReaderWhoHasJustCome` is expected to fail. The benchmark was not run again.
