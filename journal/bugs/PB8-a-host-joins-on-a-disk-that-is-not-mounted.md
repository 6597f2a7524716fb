# PB8: a host joins on a disk that is not mounted

**Partly fixed.** Rank 3. The join said nothing. Since 6166195f it warns, but it still succeeds, and a warning is no fix.

- **You see:** A host's mail lands on its system disk, and status says OK.
- **When:** `host join` was given a bare mount point, and its warning was missed.
- **What to do:** Mount the disk before you join. If it is too late, drain the host.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** a bare mount point looks like a folder on the system disk, which a host with one disk may mean to use. `SharesDisk` (ops/agent) finds both.
- **A lead:** refuse a volume that is on the state's file system, unless the operator says that it is meant.
- **Test:** its script in test/known, which is expected to fail. It used to accept a warning, and no longer does. No Go test looks for the warning.
