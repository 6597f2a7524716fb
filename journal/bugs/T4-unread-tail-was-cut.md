# T4: the part of a file that a recovery could not read was cut off

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** sound mail that the index lacked after a recovery ([S1](S1-one-failed-read.md)) was destroyed as a torn tail, in two ways.
- **Cause:** the first collection after a start noted where each file's mail ends, and asked only later whether the file was marked as unread. A scrub in between indexed the rest and cleared the mark. The mark was also cleared if the file was away for a while, as for `ddrescue`. If it came back under a running server with its mark intact, the next scan panicked.
- **Fix:** the marks are read first. A missing file keeps its mark, until every body in use has a sound copy. One that has come back is read after the next start.
- **Cost:** none.
- **Test:** the tests marked `Bug T4` (`body`), one for each.
- **Attack:** a file that was taken away just as its scan began passed for empty and read, lost its mark, and was cut once it was back. The scan now notes the size first. By reading, a mark that stays holds back only its own file. The last repair held in 200 [random stories](../checks/attack-fleet.md).
