# D73: a running server took an older copy for its volume

**Fixed.** It was never released.

- **Found by:** the test of [volumes](../volumes.md).
- **Showed:** an older copy was put in a volume's place while the server ran alone. It got new mail and the next stamp, so the next start refused the real volume as the older one. With that accepted, 49 of 180 messages were missing.
- **Cause:** a running server asked only whether the path had a label, and stamped any label with the right id.
- **Fix:** it reads the label each second. One with another id or an earlier stamp makes the volume `missing`, which gets neither mail nor stamps.
- **Left:** a file that is begun within that second lies on the wrong disk. With every volume missing, mail is deferred as if the disk were full.
- **Test:** `TestAnOlderCopyThatIsMountedWhileTheServerRunsIsNotTakenForTheVolume` (`cmd/twinbox`).
