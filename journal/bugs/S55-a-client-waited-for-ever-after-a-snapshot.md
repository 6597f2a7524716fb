# S55: a client that waited for an account's snapshot went on waiting for ever

**Fixed**, and never released.

- **Found by:** `TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild`, which hung in 2 of 12 runs on a loaded machine.
- **Showed:** the pair had caught up, and a STATUS on the new side was still unanswered a day later by the story's clock.
- **Cause:** a bid says how much of its sender's log is confirmed, and a client waits until that much is here. A snapshot names the sender's last line *of its own*, which is earlier if the peer made the latest changes.
  Installing it moved the receiver's place in that log backwards, behind what the client had asked for.
- **Fix:** that place never goes back.
- **Test:** `TestAClientThatAwaitsASnapshotIsAdmittedOnceItIsInstalled`.
