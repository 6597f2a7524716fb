# S11: an old disk that lacked a body kept deleted mail through its rebuild

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** one side named deleted mail as lost for good. If its bytes came again, both sides showed it under a new UIDVALIDITY.
- **Cause:** `Empty` kept every message with any line that had not crossed, and noting a lost body logs one. The peer ignores that line.
- **Fix:** it keeps only what such a line creates or deletes. The peer resupplies all else.
- **Cost:** none.
- **Test:** `TestAnOldDiskThatLacksABodyBringsNoDeletedMailBack` and `TestAnOldDiskThatLacksABodyKeepsNoDeletedMail` (`stories`). The simulator now compares the two sides' facts at the end of every run.
- **Attack:** read, and played in fresh seeds; it held.
