# The bin's records cross with their deletions

**The problem.** A quarter of a working day's mail is deleted in the outage in which it came. Such a message crosses only as a tombstone. Once all live mail had crossed, the returning side read its peer's bin for each account that had one: 570,000 records in a full day.
That was the whole tail, 8 s of 41, and about 110 of 1,000 CPU seconds. Each account was opened three more times, on two sides.

## Options
| option | |
| --- | --- |
| Begin that pass before the pair is current | The cores are busy until then, so it saves no time. |
| Put a record in the bin only once its body has come | Every reader of the bin could go on believing that a record has its body. But it takes one more step for each account, which is about half of what the pass cost. Not built. |
| The record crosses with the line of its deletion, and its body is awaited | Chosen. It costs no step, and the log's line says where the record is. |

## The rules
- **It is only a short cut.** Any record that is not sent, or not taken, lists its account for the old pass. That serves 1.3.0, holds, restored and moved accounts, and mail that has expired. An old peer is sent none, and would skip the field and lose nothing.
- **A record is taken only if it must be new:** later than any that has been copied or shed, and with no pass due.
- **The awaited bodies are listed on disk,** in the commit of their records. Most come in [the backlog's stream](deleted-bodies-cross-with-their-neighbours.md). Once live mail is safe, the list is checked in eight parts, and the rest is pulled. Safe waits for that.
- **A record whose body doesn't come is taken back,** and goes the long way.
- **Until then nobody else may count on it.** Status leaves it out, the peer is not shown it, and a stand-in's stream looks for its body.

The simulator joins copies of each such account twice at every link's start, with the records and without. Only the bins may differ, and only by what a reading of the peer's would bring.

## The wrong guess
We took a record without its body for an old and harmless state, as a deletion could always overtake a body. But that had been rare and brief, and now it is every record for the length of a catch-up.
The last two rules were missing at first. Two independent tests on real processes found six bugs there: [DB1](bugs/DB1-status-counted-records-without-bodies.md), [DB2](bugs/DB2-expired-mail-came-as-records-without-bodies.md), [DB4](bugs/DB4-a-late-streams-deleted-mail-stayed-on-one-disk.md), [DC1](bugs/DC1-a-second-stream-skipped-records-that-were-taken-back.md), [DC2](bugs/DC2-an-offer-during-a-pass-was-lost.md) and [DC4](bugs/DC4-records-without-bodies-escaped-to-a-new-disk.md). Four took a disk that is lost between record and body, and DC1 came from the fix of DB2.
The simulator saw none, as it has no pass over the bins and no expiry. If more turn up, build the second option.

[Where the time goes](where-the-time-goes.md#the-dense-pair) has the gain.
