# Lost bodies

**The problem.** With one segment file deleted, status said OK, `backup --check` called the backup sound, and a rebuild of the other disk lost that
mail in silence. Loss was a count in memory, set by the last scrub. And mbsync, told NO for a body, exited 0 and never asked for that UID again.
The tests in `test/clients/loss_test.go` showed the status, the check and mbsync on the commit before.

**Three states.** A body that can't be read is *awaited* (never here, peer not asked), *damaged* (our copy is bad, peer not asked) or *lost* (the peer
has answered that it has none). The last two are listed in Pebble. Acknowledging deletes mail, so the peer's "absent" must be true: it used to be the
answer to any error, running out of descriptors included. The sender now waits that out.

| choice | taken | not taken, and why |
| --- | --- | --- |
| Noticing a missing file | One scan of the index after the start, in the background. Status warns until it ends. After that, the folder is listed once a second. | A record of each segment's length: one more write with every body, and the scan is needed anyway to learn which bodies were in it. |
| Noticing a repair | The list is read again once a second, and a body leaves it only then. So it doesn't matter whether the peer, a retry or a restore brought it, and a crash repeats the work. | A test in the path of every new body. |
| A backup under load | Bodies that the checkpoint names and the disk lacks are pulled, and added to the checkpoint's index. | Only saying what is lacking: once facts cross ahead of bodies, no backup of a busy server would be whole. |
| `backup --check` | It decodes every body. | The manifest's hashes alone: they vouch for a true copy of a rotten file. `backup` itself reads only the index, so that it still costs what is new. |
| A FETCH that fails | `BYE`, with no tagged answer. | `NO`. It stays only for `UNKNOWN-CTE`, and for a folder that is gone. |

**The sync on the O_DIRECT path.** A virtual machine's power cut loses nothing that was written past the page cache, and the memory file system never takes
that path. The test watches the calls on a real one instead. With the sync left out for direct files only, it was the only test in `segment` and `body` to fail.

**A wrong guess.** The scrub's timetable first went by the disk's age, to be safe from wrong clocks. Its test then failed now and then: an idle server writes
nothing, so each crash set its age back, and the scrub never fell due. It now goes by the time of day, and waits one interval at most.

**Under load**, with real processes: 38,400 messages of 8 KB, every segment on one side deleted or cut short, and eight senders and four readers at work.
Status was OK again 7.8 s after the start, and no delivery or FETCH was refused. A backup that began in the first half second said that it was incomplete,
where it could have waited: it had believed the index before the files were checked. It now looks at the files itself.
