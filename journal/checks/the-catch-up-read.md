# A reading of the catch-up's changes

An independent reading of the tail, the filters, joins that resume, the pacing, and the fixes of SD4, SD5, LR2, LR3, PC5, WS1, WS2, QR1, S56, FL9 and CY7.

## Found
| | |
| --- | --- |
| [TA1](../bugs/TA1-a-false-alarm-about-a-disk-lost-soon-after-a-start.md) | A false alarm about a lost disk: 3 of 6 runs of real servers before the fix, and none of 16 after it. The same status is right if the stand-in was slow, and acknowledged mail is then lost. |
| [TA2](../bugs/TA2-a-rename-that-broke-off-left-two-folders.md) | A RENAME in parts was not all or nothing, so it was taken out. |
| [TA3](../bugs/TA3-a-resumed-join-could-stall-on-its-heads.md) | S56's test failed now and then, by a fault of the server's. |
| Sizing | The manual counted 50 KB for a session, but the derived limit allows one for each 80 KB of memory. The manual now says 80. Its three sizes are well within the limit, and it never promised thousands of sessions in 512 MiB. |

## Ran, and held
- **Deleted mail:** a power cut, a kill or a cut link at every 7 ms of a catch-up, a rebuild and a catch-up under holds, and another power cut the moment that the pair was safe. That is 519 stories. Part of it is now `TestSafeCoversDeletedMailThoughThePowerFailsInTheCatchUp`.
- **Hand-overs, on real servers:** to a 1.2.0 host and from a 1.2.0 machine, with 40 accounts; 80 messages of 6 MB; and 600 accounts at 100 Mbit/s, through 16 cuts and four kills. Each live message was there once, on both sides. Of the deleted mail, one account's was looked for.
- **Joins that resume:** S56's three stories, with up to three power cuts between their links.

## Only read
- **The filters.** Writer and reader ask one pure function, a key that it leaves out is always looked for, and older tables name another filter. So none can wrongly say "absent". `test/formats` passes.
- Downloads, the turns, reading ahead, SD4, SD5, LR3, PC5, QR1 and FL9.
- The existing tests that these changes touched. None is less strict.

## Left
- If the link ends between two calls of `BinReader.Read`, an export or an `undelete --alone` omits a message whose record on the peer was chosen over ours. One that ends during a call is an error. It was not shown.
- A side whose *memory* is rolled back would use its frames' serials again. That could garble a frame only if the next link also broke before the offers had crossed.
- Not tried: a purge in a power cut, a spare's hand-over to 1.2.0, a store larger than memory, and a container of 512 MiB.
