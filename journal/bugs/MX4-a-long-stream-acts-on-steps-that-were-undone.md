# MX4: a long stream acts on steps that were undone later in it

**Fixed.**

- **Found by:** an independent test of the fixes to the merge.
- **Showed:** apart, a client moved a delivery's copy and renamed a folder, and undid both 400,000 messages later. After the loss of that disk the other side's copy was gone, and a deleted folder was back. A restart between the steps did the same (CR3).
- **Cause:** the reader looked ahead only within each 16 MB of one stream's lines.
- **Fix:** before it takes a move, or a change of a folder, it reads the lines of the rest of that stream, and of the same disk's later streams. `merge.Foresight` keeps only the last word on each moved or deleted message, and goes by positions, as a later stream may repeat lines. It stops at damage: a step must not be passed over for one that is never taken.
- **A wrong guess:** that marking the lines was enough. The script then showed once in five runs, on a busy machine. By reading, the rebuild had begun between two parts of the stream, and found the passing RENAME in the folder's record. So a superseded fact carries the last one's RENAMEs.
- **Cost:** what lies beyond the first 16 MB of lines, or in a later run's stream, is then read twice. A single stream of under some 50,000 changes is read once.
- **Left, by reading:** a step that is undone in a stream of another stand-in, while the first was away.
- **Tests:** `TestARenameThatIsUndoneMuchLaterSavesNoFolder`, `TestALateStreamsPassingStatesChangeNoFolder`.
