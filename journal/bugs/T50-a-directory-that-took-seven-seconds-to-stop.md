# T50: the embedded directory took seven seconds to stop

**Fixed.**

- **Found by:** `TestADirectoryThatIsRefusedErasesNoLiveAccount`, whose set-up stood still for 7.3 s.
- **Showed:** with a server watching, 19 of 60 stops took 7.00 s, and the rest 2 ms. Only the trial fleet and the lab embed a directory.
- **Wrong guess:** that the machine had stalled.
- **Cause:** etcd's `Close` shuts its listener, and then gives open requests 7 s to end. A watch never does. Losing the listener also ends them, but only if the gRPC server notices that first.
- **Fix:** we stop the gRPC server ourselves. The longest of 120 stops took 21 ms.
- **Test:** `TestAStopWaitsForNoWatcher`.
