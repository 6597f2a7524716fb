# WP4: after a restart, mail that only the ring had was called lost

**Fixed.**

- **Found by:** an independent test of the write path, on real processes and a Btrfs volume that was kept full.
- **Showed:** five acknowledged bodies could not be written behind the ring. After a restart they counted as damaged, and then as lost on both sides. Acknowledging that, as status advised, deleted them.
- **Cause:** a start keeps such records in memory until a volume takes them, but no reader looked there. It found zeros, or the file's end.
- **Fix:** a read takes the record from memory, and nothing marks a body as damaged or missing for what its segment has in that place. So clients and the peer get that mail while the volume is still full.
- **Left:** a backup copies the bare segments. It lacks those bodies, and says so.
- **Test:** `TestBodiesThatOnlyTheRingHasAreReadAfterARestart`.
