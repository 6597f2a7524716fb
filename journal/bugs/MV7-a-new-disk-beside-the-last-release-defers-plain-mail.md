# MV7: beside 1.3.0, a new disk defers all of a large account's mail, though it has no script

**Open.** Rank 3. It is a cost that FD9's fix chose, and no fix has been tried.

- **You see:** A new disk gives 451 for a large account's mail, until that account has crossed.
- **When:** Its peer runs 1.3.0, and ManageSieve is on.
- **What to do:** Upgrade the survivor first, or deliver to it.
- **Found by:** an independent test of the fixes to the merge.
- **Cause:** `awaitScripts` (replica/peerscripts.go) takes a peer that can't answer for one with scripts. [FD9](FD9-a-new-disk-filed-mail-without-its-script.md)'s fix brought it, and chose this wait over filing mail without its script.
- **A lead:** have an account's scripts cross ahead of its mail, by a way that 1.3.0 has. It ends when 1.3.0 no longer links.
- **Test:** its script in test/known, which is expected to fail.
