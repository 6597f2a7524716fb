# What the fixes of 1.2 cost

39edbee1 against 392500eb (1.1.0), three runs of each in turn, on 32 reserved cores:
`twinlab bench steady --connections 64 --mailboxes 2000 --duration 8s`, and `twinlab bench catchup --shape split --mailboxes 100000 --messages 225000`.
The host was noisy in the first run of 1.1.0.

| | 1.1.0 | 39edbee1 |
| --- | --- | --- |
| steady: replicated a second | 7,101; 7,856; 8,672 | 8,054; 8,156; 8,602 |
| split: current, s | 6.00; 4.63; 4.77 | 5.39; 4.91; 5.11 |
| split: safe, s | 12.4; 11.8; 9.3 | 8.9; 10.3; 12.0 |
| split: live ack p50, ms | 44.1; 39.6; 39.4 | 41.4; 37.8; 37.8 |
| split: CPU, s | 146; 135; 129 | 138; 132; 143 |
| split: stale opens | 0; 0; 0 | 0; 1; 1 |

No median of a time or a rate lies outside the range of 1.1.0.
A rebuild, and live acks beside a restart with 100,000 accounts, were not measured.

## The stale opens
We suspected L72's fix, which has changed who answers early in a catch-up. But all that we could repeat are the benchmark's own, as in [N11](../bugs/N11-a-stale-open-and-a-redirect-sent-twice.md):
it begins to open mailboxes while the sides are still greeting each other, and so are alone. Those two runs kept no record, so for them this is inferred.

Smaller runs had 400 opens a second, on a build that logged when each side linked. Half of this release's asked for the lead at once, so that more were ceded.

| server | round trip | stale opens in each run | sent to a side that had linked |
| --- | --- | --- | --- |
| this release | none added | 0; 0; 3; 10 | 0 |
| this release | 20 ms | 11; 9; 7; 6 | 0 |
| 1.1.0 | 20 ms | 8; 10 | not logged |

This release's runs had 28,539 opens, and ceded some 1,700 leads by L72's rule. The last also logged each look that was answered alone: its stale opens were all among those.
