# PB6: two disks that swap their mount points cost a host its sides

**Fixed.**

- **Found by:** an independent test of other projects' bug reports against this one.
- **Showed:** two of a host's disks swapped their mount points. The agent said that a side's folder was gone, and the side was replaced.
- **Cause:** it looked only at the path that it had chosen.
- **Fix:** if a copy's folder is gone from its volume, and lies on another of the host's, the agent follows it there. The side's witness still judges that folder.
- **Left:** that needs the directory. A disk for metadata that swaps with a volume is not followed.
- **Test:** `TestASideFollowsItsDiskToAnotherMountPoint`.
