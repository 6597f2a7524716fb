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
The two stale opens are not traced. They may have begun while the sides greeted each other, as in [N11](../bugs/N11-a-stale-open-and-a-redirect-sent-twice.md). But L72's fix has changed who answers early in a catch-up, so that needs a look.
A rebuild, and live acks beside a restart with 100,000 accounts, were not measured.
