# The search index

**Problem.** A search read every body: 4 CPU seconds a GB on the lab's mail, and 13 on real prose in many scripts. Every rival has an index.
But the answers had to stay what they were, with parts of words and CJK.

**The figures** are from three cores of a machine with a load of 40 to 65 on its 32, and a shared disk. Trust sizes and counts first, then CPU, then times.
The mail is excerpts, with real-sized signatures in the header, of 84 MB of prose from Debian 12's packages: Raphaël Hertzog and Roland Mas's *Debian Administrator's Handbook* in 26 languages (`debian-handbook`),
the GNU Collaborative International Dictionary of English (`dict-gcide`), and `fortunes` with `-cs`, `-de`, `-es`, `-it`, `-pl`, `-ru` and `-zh`. None of it is in this repository.
At 2 GB each passage is in some 25 messages. There are no attachments, so this is far more text than a real account of that size has.

## bleve, or roaring bitmaps?
64 MiB in 1,967 messages ([the program](search-index-rivals.go.txt)). bleve was given its terms ready made, and kept no text, positions or frequencies. Each search is for a text that is there at most three times; means of 20.

| | of the text | CPU to index | candidates for a word; for five letters of one | finding them |
| --- | --- | --- | --- | --- |
| bleve, trigrams | 29% | 15 s | 351; 243 | 0.3 to 0.4 ms |
| roaring, trigrams | 18% | 8.7 s | 351; 243 | 0.1 ms |
| bleve, words, asked with `*text*` | 41% | 15 s | 1.8; 1.9 | 155 to 260 ms |
| roaring, words, going through a map of them | 30% | 6.5 s | 1.8; 1.9 | 120 to 140 ms |
| **ours: words, lists of gaps, and a guide** | 17% | 2 to 2.5 s | as for words | 2 to 5 ms, for a whole search of 100 MiB |

- **Trigrams don't narrow.** A message of 32 KB has most of its language's, so a sixth of the mail is left to read. The goal was a twentieth.
- **Words do, but a part of one must be looked for in the whole dictionary.** bleve's wildcard takes too long at a thirtieth of the size. It also keeps files and goroutines for each open index, and we have 100,000 accounts.
- **A roaring bitmap for each word is large**, as most words are in one message and a bitmap takes 18 bytes for that. So lists on disk are gaps, and roaring serves only in memory.

## What we did
- **A lexicon** is a file with the sorted words of some bodies, in blocks of 2 KB. Its *guide* has a row for each hash of four letters, with a bit for each block. A search reads a few rows, and then the blocks that are in all of them.
  Scripts without spaces are listed by pairs of characters. Subject, From, To, Cc and Bcc have words of their own, so those searches pass over the bodies'.
- **Words are listed under a body's hash, not its UID.** So moves, promotions and restores can't outdate them. With a checksum on each piece, nothing needs a sync, a manifest or a recovery: a bad file is deleted.
  A body is compared with its hash first, as one from the peer is taken on its checksums.
- **Which body a UID has is remembered, and checked against the folder's digest** at every search. We could have trusted that a UID never changes its meaning, but the indexer also sees UIDs that no client has been shown.
- **Nothing is done at delivery** but to set a timer. A megabyte of new mail, or a 512th of the account, is indexed together, and any less within a day. Until then it is scanned.
- **Deleted mail's words are removed by rewriting their lexicon** from itself. A full one is about 10 MB, for 60 MB of text. The delay grows with the account, up to an hour, which bounds the cost.
- **Two workers** each take one account for one lexicon, in that account's turns at the cores. In a catch-up they do 32 messages in 10 s. To stop them outright would keep erased mail's words through a rebuild of days.
- **Bounds.** A builder takes 48 MiB, or 72 with its last body; one with more words than that is always scanned. Searches keep 128 MiB between them, and no file stays open.
  The indexes never grow beyond what their disk has free, as they share it with the metadata.

## An account of 2 GB
`twinlab bench search --seed 1`: 62,807 messages, three searches of each kind, and every answer the same as the scan's. The index is **18.4%** of the text, and took 112 s of one core.
Milliseconds, as the median (and the worst) of the three. Cold is after a restart, with the files dropped from the page cache.

| | found | CPU | the scan's CPU | warm | cold |
| --- | --- | --- | --- | --- | --- |
| a rare word, by TEXT | 25 | 18 | 16,100 | 19 (19) | 105 (115) |
| five letters of one, by BODY | 35 | 37 | 14,700 | 29 (47) | 117 (165) |
| a Russian word | 33 | 34 | 12,800 | 23 (39) | 111 (144) |
| three Chinese characters | 60 | 80 | 11,500 | 58 (65) | 256 (298) |
| a rare phrase of two words | 37 | 963 | 12,300 | **313 (1,045)** | **721 (1,699)** |
| FROM | 13 | 5 | 130 | 4 (4) | 77 (83) |
| HEADER Message-ID | 1 | 3 | 2,440 | 2 (3) | 92 (105) |

In an earlier run, two cold searches of headers took 777 and 1,914 ms. A phrase of common words narrows badly, as we keep no positions.

**The roofline** for a warm search is confirming what it finds: 25 messages of about 90 KB, as a rare word is likelier in a long one, take some 14 of the 18 ms at the scan's rate.
So the aim of 10 ms needs answers from the index alone. For a single word they would be exact, but a bug in the index could then have `mail expunge` take the wrong message. We left that.

**With short messages** (`--mean 4096`, 403,494 of them) the index is 41%, as signatures are then a larger part of the text and each of their words is new. A search took 28 to 72 ms warm, and 370 to 470 cold.

| change | gain |
| --- | --- |
| Folding by a table, and eight ASCII bytes at once | 560 to 3,100 MB/s for English, 37 to 177 for Russian. A Russian search went from 74 ms to 34, and a scan from 26 s to 13. |
| Saving a large folder's UIDs and hashes in a file | Cold, with 403,494 messages: from 670 ms to between 370 and 470. |
| Doubling the builder's slices, as a profile showed a quarter in copying | None: 26 MB/s against 28. Left out. |

## Against dovecot-fts-xapian 1.5.5
Only 24 MiB (`--mib 24 --rival dovecot`): at its rate, 2 GB would take eight hours and 23 GB. Ours / its.

| | | warm, ms | cold, ms |
| --- | --- | --- | --- |
| indexing, CPU | 1.9 / 339 s | | |
| the index, of the text | 23 / 1,136% | | |
| a word, by TEXT | | 1.1 / 2.8 | 18 / 211 |
| FROM | | 0.5 / 2.2 | 39 / 94 |
| HEADER Message-ID | | 0.9 / 2.5 | **104 / 44** |
| part of a word, by BODY | | **0.8 / 0.7** | 38 / 108 |
| Russian | | **0.8 / 0.8** | 18 / 60 |
| Chinese | | **1.5 / 0.7** | **43 / 24** |
| a phrase | it returned 75 messages for 3 | **31 / 1.1** | **50 / 38** |

**So "twice as fast" is missed for a warm BODY search.** Xapian answers from its index, and we read each message that we return. At 2 GB it would probably be further ahead on those.

## The cost to a catch-up
`catchup --shape wide --mailboxes 10000 --messages 40000 --mean 8192 --live 100`, in memory. We had guessed that `--indexed` would cost nothing. It took at least 17% more CPU in each of seven pairs of runs.

- We blamed the survey of indexes after a start, and slowed it to 256 a second. No gain could be seen.
- The first byte was 0.3 s late: a start syncs whatever has changed in the data folder, and so looked at every file of every index. It now leaves them out, and that delay is gone.
- The plain run is a poor control, as nothing searches its mailboxes. `--indexed --config search_index=false` is a better one.

Against that, four runs with indexes took 9.2, 7.6, 7.1 and 10.3 CPU seconds, and four without took 6.4, 6.7, 9.3 and 7.8. That is 13% more, and too noisy to mean much.
A profile of the first put 0.8% in the index's code, and its largest difference from the other was the shared disk's interrupts. **The goal of 5% has yet to be shown on a quiet machine.**
