# An attack on the link, and on joins that it breaks off

Two random drivers, each with whole servers on the fake clock. Neither was kept.

| driver | what it did | outcome |
| --- | --- | --- |
| Joins | Up to 300 messages with long keywords on each side, so that [drafts](../bugs/N9-three-uids-behind-a-backlog.md) and the [glossary](../bugs/N1-a-huge-promotion-misses-the-minute.md) are used. Then two to six links, each cut after a random packet, beside deliveries, STOREs and deletions. Some had one way held up, stuck or stuttering connections, a slow disk, a loss of power, or a side that came back speaking protocol 11. | 1,682 runs held: no UID named two messages, no number went down on a side, no linked side was stale, no flag was lost or made up, and nothing was repaired. |
| Narrow links | One to three bursts of up to 1,000 deliveries, at 16 to 256 KB/s and round trips of up to 300 ms, with one queue or many. The link must last, and the sides then agree. | It found a hang that a new fix of [R9](../bugs/R9-flooded-accounts.md) had brought, and [W2](../bugs/W2-a-path-that-narrows.md). After the first was fixed, 880 runs on paths that were narrow from the start held. |

The sides' lists of unused keywords differed, as the promises allow.

**Not attacked:** moves and renames in a draft, reads that hang, and asking for the lead in order to install, which were at most read. The [detour](../bugs/R7-a-stuck-stream.md) has not met real packet loss.
