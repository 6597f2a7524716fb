# I6: `sessions end` and a new password didn't stop a download that was under way

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** after `Ended 3 sessions.`, a FETCH was still sent 127 of its 128 messages.
- **Cause:** an IMAP session looked at its end only between commands. A time of grace is no cure, as a fast client takes a whole mailbox in seconds.
- **Fix:** the session's command is cancelled at once, and it is sent at most 1 KiB more, which is enough for the BYE. A write that is blocked is cut off after a second.
  ManageSieve cancels a running command too, where it gave it a second. POP3 already did, and has a test now.
- **Cost:** a long change, such as a COPY, stops half-way, as if its client had gone. It gets no tagged answer, as a NO would say that nothing was done.
- **Test:** the tests marked `Bug I6` and `TestAnEndedDownloadHasNoTimeOfGrace` (cmd/twinbox).
- **Left:** what the kernel has already accepted for sending, a few megabytes at most, still arrives.
- **Attack:** held. Two new tests dismiss a session amid pipelined APPENDs, and a ManageSieve upload that waits.
