# XS3: a missing volume can't be mounted again, as the server keeps its lock open

**Open.** Rank 3. No fix has been tried.

- **You see:** Status says to mount a volume, and `umount` says that it is busy.
- **When:** Its file system has shut down after an error.
- **What to do:** Stop that side, mount the volume again, and start it.
- **Found by:** an independent test of what is assumed of etcd, systemd and Linux.
- **Cause:** `miss` (volume/mount.go) leaves `bodies/lock` open. Only `GiveUp` closes it.
- **A lead:** unlock when the volume goes missing. `takeBack` locks it again anyway.
- **Test:** its script in test/known, which is expected to fail.
