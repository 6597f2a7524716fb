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

No median of a time or a rate lies outside the range of 1.1.0. **That was before the fix of [D71](../bugs/D71-a-lost-body-passed-for-a-torn-one.md), which costs a quarter of the steady rate.** The catch-ups on this page are from before it too.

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

## A rebuild, and a restart with 100,000 accounts
141f25c9 against 392500eb, three runs of each in turn, on 32 reserved cores:
`catchup --shape rebuild --mailboxes 50000 --messages 110000`, and `dense --mean 2048 --depth 1 --sessions 200 --commands 200 --duration 24s --faults kill-b`.

| | 1.1.0 | 141f25c9 |
| --- | --- | --- |
| rebuild: current, s | 2.76; 2.47; 2.54 | 2.91; 2.69; 2.84 |
| rebuild: safe, s | 3.99; 3.32; 3.45 | **12.2; 11.0; 11.4** |
| rebuild: CPU until then, s | 53; 46; 46 | **94; 87; 91** |
| rebuild: live ack p99, ms | 202; 135; 141 | 164; 145; 131 |
| the 3 s after b starts: live ack p50, ms | 3.6; 3.3; 3.6 | 3.4; 3.1; 3.4 |
| the same: the slowest ack, ms | 45; 39; 33 | 31; 32; 34 |
| restart: current, s | 0.75; 0.68; 1.14 | 1.21; 1.14; 1.29 |
| restart: safe, s | 0.75; 0.68; 1.20 | **7.2; 6.6; 7.2** |

Live acks cost nothing. **The word "safe" comes much later.** After the kill, status warns meanwhile that some mail may not be on both disks. That time grows with the accounts (1 s for 20,000, 4 s for 60,000), and we did not trace what it waits for.

## Deleted mail over a long link
"Safe" now covers deleted mail, which 1.1.0 never copied. It crosses behind all live mail, eight accounts at a time, at one or two round trips for each account.
One run each of 70ba889f and 1.1.0, on a busy machine, with `--mean 2048 --live 20 --opens 5 --round-trip 20ms`:

| | current, s: 1.1.0; now | safe, s: 1.1.0; now |
| --- | --- | --- |
| `--shape rebuild --mailboxes 10000 --messages 10000` | 1.7; 2.0 | 2.0; **30.9** |
| `--shape day --mailboxes 3000 --messages 30000 --changes 45000 --depth 3` | 1.5; 1.8 | 1.9; **15.5** |

By proportion, 100,000 accounts would take five to eight minutes. That was not run. Status says meanwhile that live mail has caught up.
We weighed 128 accounts at a time, with small first pages. Their reads, syncs and bodies would queue ahead of clients on a slow disk or a narrow link, to shorten only a warning, so it was not built.
The better cure is one question for many accounts, and a snapshot that says when a bin is empty.
