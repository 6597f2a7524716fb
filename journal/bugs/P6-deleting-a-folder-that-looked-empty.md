# P6: deleting a folder that looked empty destroyed mail that the side was holding back

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** in a long catch-up a user saw a folder empty and deleted it. Mail that the peer had acknowledged there was lost on both sides.
- **Cause:** the stance Contested hid the peer's changes from the view, but DELETE went by the facts.
- **Fix:** that stance [is gone](R1-own-view-on-a-link.md). No view leaves out facts that have crossed, but for mail whose body is missing, which DELETE spares.
- **Cost:** as R1.
- **Test:** `TestDeletingAFolderSparesThePeersMailThatItsSideHoldsBack`.
- **Attack:** read, and its tests repeated under load; nothing broke.
