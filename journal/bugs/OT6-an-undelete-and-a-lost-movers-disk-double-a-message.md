# OT6: `undelete --alone` doubles a message whose mover's disk is lost

**Fixed.**

- **Found by:** an independent check of the operator's tools, on real processes.
- **Showed:** while apart, a message was deleted and undeleted on b, and moved to `Work` on a. Side a's disk was replaced, and it was in both folders. That breaks D51.
- **Cause:** a restored copy gave way only to a message that the peer had made. Here the survivor made the rescued one itself, for the lost disk.
- **Fix:** it gives way to that one too. The rescued message then stands for the restore, so no later word of the lost disk's takes it back, or deletes it.
- **Test:** `TestMailThatIsRestoredBesideAStreamIsThereOnce`.
