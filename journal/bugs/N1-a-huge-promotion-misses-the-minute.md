# N1: a huge account's promotion misses the 60 s

**Fixed on the link.** What the disks need is [L73](L73-a-promotion-rewrites-keywords.md).

- **Found by:** the review of 101206c.
- **Showed:** 75,000 messages with 60 long keywords each, half taken on each side of a partition, took 57 to 188 s to be on both sides. On the fake clock, with a link that carries the facts in 30 s, a promotion took 86 s.
- **Cause:** a message's keywords crossed in its fact, again in the follower's report, and again in the verdict, one after the other.
- **Fix:** a report or a verdict of several parts spells each flag once, and then gives its number ([glossary.go](../../internal/core/protocol/glossary.go)). A folder has only some hundreds.
  The review proposed that an entry say "as in its fact". That was not built: the receiver's clients may have changed or deleted the fact, so it needs a way to ask again, and a wrong flag there costs a UIDVALIDITY. A glossary rests on no fact.
- **Cost:** peer protocol 12. With a peer on 11 all is spelled out as before; a long promotion with 101206c on either side was tried. About a megabyte of memory at most on each side, while such a report or verdict crosses.
- **Test:** the tests marked `Bug N1` (`stories`), `glossary_test.go`, and three quarters of the simulator's seeds.
- **Second fix:** each line of the log still crossed with all of its message's keywords, so a delivery and a STORE sent them twice. Compression didn't help, as a chunk holds only two or three such lines.
  From protocol 13, a chunk with 4 KiB of keywords begins a glossary of its own, which lasts until the log has all been sent ([keywords.go](../../internal/core/protocol/keywords.go)). Other mail crosses as before.
  The trap is that a receiver can be idle between two chunks, and would then forget the words. So an open glossary keeps its account in memory.
- **Left:** keywords that differ from one small folder to the next gain nothing.
  Nor are the rewrites on disk any fewer. The real run on a wide link (`twinlab scenario size --of promotion`) was repeated twice, on 32 cores that others used too. It took 51 s at a load of 30 to 70, and **90 s at a load of 70 to 80**, on a somewhat earlier commit. The owner waited 50 and 38 s. On 2fa5c33, at a load of 4 to 7 when they began, two more runs took 48 and 56 s, and the owner waited 36 and 39 s. So an idle machine keeps the 60 s, with little to spare. Nothing more was built: it would take [storing each list of keywords once](../large-accounts.md), which changes every record.
