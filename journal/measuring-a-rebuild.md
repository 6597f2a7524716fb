# Measuring the rebuild of an aged store

`catchup --shape rebuild` fills its store over LMTP, which is too slow for millions of messages and leaves no history of deletions.
`bench old` already builds such a store, runs checked traffic on it, and checks each side alone. So the rebuild is one of its rows:

    twinlab bench old --stores old --rows rebuild --uneven --messages 10000 --large 1000 --mailboxes 50 --months 2 --live 100

With `--uneven`, half of the mail is shared equally, and half falls off with the root of an account's rank. Of 10 million messages in 5,000 accounts,
the largest after `--large` then has about 71,000, and the smallest 1,500. `--old-mean` sets the size of the messages.

## First figures
One run of that line against 50b7ed17, on a RAM disk, so not cold, and on four cores of a very busy machine. They show that the row works, and are no baseline.

| until safe | CPU for each message | side a: ack; open p99 | side b: ack; open p99 |
| --- | --- | --- | --- |
| 0.94 s | 0.15 ms | 261; 448 ms | 170; 258 ms |

## What it lacks
- Metadata written, peak memory, and the opening of an account of 10,000 by itself.
- The clock includes the end of the commands that are under way when the rebuild ends.
- Of the old mail, the last check reads each account's count and two of its messages, so it can miss a single lost body.
