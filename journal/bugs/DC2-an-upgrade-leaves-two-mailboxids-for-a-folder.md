# DC2: after an upgrade the sides gave a folder two MAILBOXIDs

**Fixed.** It came with [CL8](CL8-a-rename-changed-the-mailboxid.md)'s fix.

- **Found by:** an independent test of the fixes to the core.
- **Showed:** side a was upgraded, and b ran 1.1.0. While b was stopped, a client created New and renamed it Work. Side b came back, and was then upgraded too. Work's MAILBOXID differed between the sides for good.
- **Cause:** 1.1.0 drops `Folder.First`, and nothing sends the fact again.
- **Fix:** a disk keeps its peer's release from each meeting. Until it has met an upgraded peer, it sets that field neither in a RENAME nor for an account that moves in.
- **Not chosen:** sending the facts again after the upgrade needs a pass over all accounts, and changes an id that b has shown. Deriving the id from `Heir`, which 1.1.0 keeps, would change the ids of folders that were renamed under 1.1.0.
- **Cost:** until then such a RENAME changes the id, as in 1.1.0. So does a move to that pair, for a folder that was renamed in this way.
- **Test:** `TestARenameBesideAnOldPeerLeavesOneIDForItsUpgrade`, `TestADiskKeepsItsPeersRelease`.
