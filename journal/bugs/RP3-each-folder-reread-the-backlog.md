# RP3: in an outage, the first look at each folder read the whole backlog

**Fixed.**

- **Found by:** an independent test of replication.
- **Showed:** with the peer down, a user emptied a Trash of 40,000 messages. A LIST with STATUS of 400 other folders then took 17 to 28 s.
- **Cause:** each folder read the log from where it had last been shown, and loaded every message that had left any folder.
- **Fix:** a stretch of over 1,024 lines is read once, into a bitmap for each folder of the lines that bear on it.
- **Not chosen:** to store each folder's last line. It would not help folders that have each had one message, and 1.1.0's logs have none.
- **Cost:** about two bytes of memory for each line. The first look after the account has been idle still reads that stretch once.
- **Test:** `TestTheLogOfAnOutageIsNotReadAgainForEachFolder`. The simulator's logs are short, so 4,000 seeds were also played with the bitmaps for every log.
