# S93: deliveries to a large account wait while the new side stores its records

**Open.** Nothing is lost or refused, and deliveries to the sound side don't wait for it.

- **You see:** On a side that is being rebuilt, deliveries to one large account wait, once.
- **When:** Its records are being stored, which takes half a second for each 100,000 messages.
- **What to do:** Send mail to the other side until the rebuild ends.
- **Found by:** [the rebuild's benchmark](../keeping-the-stream-full.md#then-the-convoys).
- **Shows:** once in a rebuild, on the new side, for about half a second for each 100,000 messages of that account. An account of over 1,048,576 goes through the log instead.
- **Cause:** one step [installs a snapshot](../snapshots.md), and the account is locked until its [shelf](../shelves.md) is written and its references are committed.
- **Test:** `TestTheNewSidesDeliveriesDoNotWaitForASnapshot`, which is expected to fail.

**A cure** would write the snapshot's plain records to the shelf before the step, which would then add only the account's own records, and delete those that it contests.
But a recovery without the manifest takes an account's latest shelf for the account, and relies on that being the outcome of a whole step. So it needs a mark on the disk for a shelf that is not, and fault tests of its own.
The references need [the same](../short-commits.md#what-we-didnt).

[A trial](S93-a-shelf-before-the-step.patch) built only the store's half of that, with made-up records on a disk in memory. It timed what would be under the account's lock, twice each, on three shared cores:

| messages | as it is, s | with the shelf filled before |
| --- | --- | --- |
| 100,000 | 0.51; 0.36 | 0.08; 0.09 |
| 500,000 | 2.68; 1.97 | 0.35; 0.44 |

So the cure would cut the wait to about a fifth at best, and not end it: the references are the rest. We went no further. The mark is a change to the disk's format and to recovery, where a mistake loses mail, and this is only a wait.

The test only delays the shelf's table, so giving up the shelf when a delivery comes would pass it. That would be no cure: the step would still put every record in a batch, and commit it, under the account's lock.
