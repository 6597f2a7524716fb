# RZ3: mail that waited for a new disk's first link skipped the user's script

**Fixed.**

- **Found by:** an independent test of the record of a fleet under faults. 1.1.0 has it too.
- **Showed:** a side with a new disk could not reach its peer for over a lease. Mail that was waiting when the link came went to INBOX at once, and was never forwarded.
- **Cause:** the meeting lets the disk take mail a moment before its link is in the state. In between, `peerAtHand` said that the side was apart, so it waited for no script.
- **Fix:** `peerAtHand` counts a meeting whose link has not ended.
- **Cost:** such mail waits up to a second more.
- **Test:** `TestMailThatWaitsForANewDisksFirstLinkWaitsForTheScriptsToo`.
