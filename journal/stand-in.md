# The stand-in inside a side

While the peer was away or 250 ms late, every answer rested on one disk. With side a stopped and b's data disk lost, acknowledged mail was gone, and deleted mail was back under its old UID.
[The rules](stand-in-rules.md) say what is lodged and when it may be read, and [the service](stand-in-service.md) where it is kept. This page is about the part between them, `internal/replication/lodging`.

## How an answer gets there
1. The answer's own goroutine reads the account's new lines in a step, and queues them. With no link it does so before its own sync, so the bodies are packed, and large ones sent, meanwhile.
2. One goroutine for each keeper packs all that is queued and durable into one append. Up to 32 appends, or 16 MiB, are on their way.
3. The answer waits for its piece, or for `peer.wait` in all.

| choice | the other way | why not |
| --- | --- | --- |
| Each answer reads its own lines. | The writer reads them for all. | One long step of one account would make every other answer late, and so rest on one disk. And it would mostly read lines that aren't durable yet, and wait for another sync. |
| Small bodies wait for their lines. | All bodies leave at once. | That is two syncs at the keeper for each delivery, to hide a write of a few kilobytes. |
| A piece with a large body, or more than eight, takes turns behind the light ones. | First come, first served. | A COPY of a folder would hold up all mail. If such an answer runs out of time, it alone is counted, and the keeper stays in use. |
| A failed append is tried again as it was. | Go back to the last cursors that were confirmed. | It needs two sets of cursors. Now an answer that was lost costs one listing, and nothing is sent twice. |
| A run goes on from the last run's cursors, which a stream repeats every 8 MiB. | Each run starts from what the peer has. | Each restart in a long outage would lodge it all again, and fill the budget. With 12 MB lodged, a restart now sends under 20 kB. |
| To trim, the writer begins a new stream, waits until the peer has all that the side has, and drops the older ones. | Keep each stream's accounts, and drop it when those are safe. | That list would have to outlast a restart. The wait is stronger, and needs no state. |

## With a third machine, the folder is only the fallback
The third machine covers all that the folder does. To write both would double the bytes on the witness's disk, which is often the small system disk, and make each answer wait for the slower of two.
The only case that it would add is the loss of the data disk and of the third machine together, which is two losses.

So an answer asks the first third machine that is in use. After half of `peer.wait` it also asks all the others, and the folder. Another third machine ends the wait. The folder does not,
or a stand-in 150 ms away would always lose the race, and never cover the machine. Whichever takes over is swept, so that it holds all that the peer lacks, and the reader needs only one whole keeper.

## One reader
A side never reads its own lost disk's streams: it is empty, or old, and the rules need a sound account. Its peer lists and reads the folder over the link, as one more keeper.
The folder is sealed like the others, as the data disk may be encrypted and the system disk not.

## What we got wrong
- **"Reading a body back costs a lookup in the page cache."** Segments are written past that cache, so it cost the one writer a turn at the disk for each delivery: 1,722 deliveries a second against 5,182 without a stand-in.
  In memory, where reads are free, it was 3,307 against 4,114, which gave it away. A side that is apart, or has lately done without its peer, now keeps a copy of each small record until it is packed: 2,762 against 3,497.
- **"The folder's file must be allocated ahead."** An append of 256 KiB and its sync took 0.87 ms in a growing file, 0.75 with `fallocate`, and 0.56 in one that was written before. That was not where the time went, so it was left.
- **"Four appends on their way are enough."** With syncs of 5 ms and a round trip of 50, answers waited up to 85 ms. They need as many as there are syncs in a round trip.
- **"It is enough that status says 'catching up' while the streams are read."** Under faults, the new disk served accounts for the second before its peer had read them, and its clients saw mail that they had expunged.
  To hold the whole rebuild until the streams were read cured that, but the sound side's clients wait for the election too: 10.7 s with a slow keeper. Now the rebuild is held for a lease at most.
  After that it goes on, and only the new disk's clients wait, until all that was read has crossed (`replica/lodgedfirst.go`).
- **"A doubtful stream with no mail in it can go."** It may hold a real disk's deletions. Now it goes unasked only if the pair has heard every line of it.
- **One body at a time** made the reader wait for a group of writes each time. It now stores runs of 1 MiB.

## The alarm about a lost disk
The witness says whether a stand-in had every answer. An answer from one disk clears that, durably, before it is given. The next disk ends its alarm by itself only if the witness said so,
it has seen a stream of its predecessor's, and all its keepers now list none: the peer drops those once both disks have them. No message between the sides is needed.

## What it costs
`twinlab bench steady --alone`, with messages of 32 kB for 300 accounts, for 3 s. The folder was on the data's own disk. The driver and the server shared four cores of a machine whose
load was about 60, so 1.2.0 alone varies by nearly twice. The runs were in turn.

| | 1.2.0 | with the folder |
| --- | --- | --- |
| Deliveries a second, on 64 connections | 4,171, 2,466, 3,105 | 1,900, 2,473, 2,579 |
| The ack's median then, in ms | 14.4, 22.1, 16.9 | 23.0, 24.7, 23.6 |
| The ack's median at 200 a second | 9.0, 11.9, 4.6 | 8.1, 5.4, 5.6 |

The medians give 0.80 of 1.2.0's rate; the worst pair gives 0.46. The aim of 1 is missed. A profile puts 16% of the server's CPU in lodging: 8% in writing and syncing the file, 2% in sealing,
2% in packing, and 4% in the answers' own part. A second step for each answer is only 1%, so it was not merged with the first.

### On 32 reserved cores
`twinlab bench steady --alone --connections 64 --mailboxes 2000`, for 5 s, and for 3 s with `--rate 200`; 2bbcac1b and 43dbbf6a in turn. All of it shares one disk.
The host was not quiet: the cores waited for it for 34 s in 1.2.0's first run, and for 25 s and 85 s in our second and third.

| | 1.2.0 | with the folder | with `--stand-in` |
| --- | --- | --- | --- |
| Deliveries a second | 6,752, 10,075, 10,234 | 7,587, 7,129, 6,301 | 8,157, 6,879, 5,098 |
| The ack's median at 200 a second, in ms | 2.8, 2.5, 3.2 | 3.5, 3.7, 4.0 | 3.3, 3.4, 3.9 |

The medians give 0.71 with the folder and 0.68 with the service, against a must of 0.7. The runs that had their cores give 0.75 and 0.80, and three earlier quiet runs of the folder had 7,342 to 7,790.
So the must is about met, with no margin. An answer waits for three syncs in a row where it waited for two, as lines may leave only after our own: the rate can reach 1 only once there are fewer of those.

A linked pair pays nothing that we could measure. The same command without `--alone`, on 832f61bd: 6,128, 5,822 and 6,316 a second, against 5,832, 6,059 and 5,954.

## What is left
- An answer whose own lodging takes over `peer.wait`, such as a message of 100 MB or a COPY of a whole folder, is given from one disk, and counted. The rest follows at once.
- A COPY lodges bodies that the peer has, as the peer may have deleted them. So one large COPY can fill the budget.
- The reader holds a pin on each body of a stream until it has read all of it. Only the keeper's quota bounds that.
- If a stand-in doesn't answer when the new disk links, the rebuild goes on without it. Status warns until it has been read, and clients may see mail that was deleted meanwhile.
- The peer's folder is read over the link's calls, in pages of 1 MiB that no window paces. On a link of 1 Mbit/s a login at the sound side was told to try later meanwhile, probably as its own call waited behind a page.
  The cure would be a connection of its own, or a bulk stream.
