# The attack on the search index and the summaries

No answer was wrong. Two faults of upkeep were found, both in [the summaries](../summaries-ahead.md). The largest account had 30,000 messages.

## The search index
Side a had [the index](../search-index.md), and side b had `search_index = false`. Both were real processes, and got the same SEARCH, SORT or THREAD.
The mail was prose in several scripts and their old charsets, nested, mislabelled, cut short and spoiled. The keys had 1 to 700 characters, in four charsets, under NOT and OR.
Two seeds and one run on a full disk made **5,050 searches, and none differed**. About seven in ten found something.

| trial | runs | what happened |
| --- | --- | --- |
| A guest in a shared folder, and then without rights | 2 | The same answers, and the same BYE. |
| A cut, a catch-up at 100 kB/s, and promotions | 2 | The same, during it and after. |
| `search/` deleted, and a kill as indexing began | 12 | The same. |
| A restore and a rebuild, each with an old `search/` put back | 2 each | The same. The backup had none of the index's words. |
| A rename, and the name given to a new owner | 2 | The same. The new owner got an index of its own. |
| 34 MB of random words, a word of 5 MB, 3,000 levels, 50,000 parts | 2 | The same. Indexed in 2.2 s; the server peaked at 301 MiB. |
| An expunge | 1 | The word left the index in 27 s. In the other run the script's command was wrong, and expunged nothing. |
| A disk with no byte free | 1 | The same. An expunged word left in 2 s, and the index came back with the room. |
| `account erase` | 3 | The index was gone within 2 s. |
| `account move`, there and back | 1 | Gone from both old sides within 1 s. 200 searches got the same answers on all four servers. |
| `bench bully --attacks search`, on three cores | 1 | It passed: nobody refused, 455 MiB. |
| `TestSearchesAgreeWithAScan`; the lexicon's fuzzer | 40 seeds; 114,371 inputs | They passed. |

Not tried: a real loss of power, an account of gigabytes, and what the index costs a catch-up.

## The summaries
A summary's key ends in its body's hash and has no UID, so no renumbering can make it answer for another message. One run compared every ENVELOPE's subject, and five searches, with the messages' bytes, on both sides.
It did so after an upgrade from 50b7ed17 a side at a time, a rollback of both disks with a new UIDVALIDITY, the return of a lost disk, a shared folder deleted and made again, a promotion, and a new owner. All were right.

- 50b7ed17's summaries stayed ([X70](../bugs/X70-old-summaries-stayed-after-the-upgrade.md)).
- Costly ones outran their share ([X71](../bugs/X71-costly-summaries-outran-their-share.md)).
- An erased account's are deleted, but on an idle pair their bytes were still in the metadata's log 30 s later. A restart took them away. 50b7ed17 does the same, though only on the side that was listed.
  While mail may be missing nothing is collected, so they stay. [The runbook](../../docs/runbook/remove-an-account.md) now says both.

## Changed tests
| test | verdict |
| --- | --- |
| `TestWhoIsEvictedForAFile`, in place of L49's first | Two cases are reversed, as the fix meant, and it now checks who goes. But it had lost the silent stranger behind those who are owed: it passed with the line that moves them back deleted. Two new cases restore that. |
| The mutation "a second stall" | The same mutation, on a line that has grown. With `-mutate` its test still catches it. |

## A test that fails now and then
`TestStatusShowsARebuildsRecordsAdvancing` searches nothing. It failed in 2 of 30 and then 0 of 72 runs with the index, and 0 of 75 without. The index's author saw it fail without one too, and with one it showed only the percentages 0 and 66.
Status shows the lesser of the records' share and the bodies', and this story has one body of 298 bytes. In the passing runs that arrived after 10 to 38 s, among the snapshots. After 68 s it would give just those percentages.
No failing run was traced, so that is a guess. The test is unchanged.
