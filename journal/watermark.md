# A watermark for a backlog's bodies

**The problem.** A backlog's facts cross first, and its bodies follow in the order of the sender's disk. The receiver looked up each body as its fact came, and listed it as lacking. A table of a million
hints remembered whose each was. When they had come, the account was loaded again to cross them off, and told the sender, which loaded it again too. That is two of an account's seven steps, and a sync on each side.

**The floor** is no work for an account at all after its join, and one look at each body's entry.

## What we built
A fact of the backlog only *awaits* its body. The account's head counts it under the number of the catch-up, and the step writes one *manifest* of the ids. When the peer's offers have ended, the receiver
checks the manifests against its own index. What is missing is listed and pulled as before. Then it raises its *watermark* to that number, with one write and one deletion of a range for all accounts.
An account notices when it is next opened. The sender has a watermark too, which it raises when the peer says that it is whole, and `Head.Safe` follows that.
The six steps are in [awaited.go](../internal/core/protocol/awaited.go).

No rule takes an awaited body to be here. A COPY, a handoff, a rescue, and numbering or withdrawing alone each look for the one that they need, and list it if it is missing.
So a link that ends in mid-stream costs an account nothing but that. Only two cases go through the whole account: one that is half refilled, and one whose peer returns with an old disk.

## What we didn't
| | why not |
| --- | --- |
| A watermark over the segments' bytes, as the review of 50b7ed17 proposed | It takes "these ranges have crossed" to mean "every fact has its body". That is false for a delivery whose bytes the sender had already, for undeleted mail, for a copy of a message that the peer has deleted and collected, for a body that collection moves, for one that is damaged, and for a receiver whose disk is full. Each would need a rule, and a seventh case would be a false "safe". A receiver that checks needs none, and the check is under 2% of the CPU. |
| Listing all of an account's lacking bodies before it serves alone | That is one step as large as the backlog, just when clients have waited out a lease. A mark in each message's record answers for one at a time. |
| Leaving the accounts in the queue, with the number | Each would need its lock taken once more, to leave it. Lists under the number go at once. `Store.Dirty` merges them in, so a replaced machine, a spare and status see what they saw. |
| One watermark for both ways | The sender could count on a body while the receiver still took it for awaited. Were it then damaged, its withdrawal would not reach the witness. |
| Raising the sender's watermark for an account that is set aside | The peer may have withdrawn a UID while apart, and not have said so. Such an account goes back to the peer's own word. |

## The gain
Both sides and the lab had five cores of a busy machine, with the stores on tmpfs, and every answer was checked. The same build's CPU time varies by a fifth there, so the shares of the profile are the better guide.
These runs are from before the sweep and the batched joins. "With both" adds [the cheaper stream](streaming-a-rebuild.md).

| CPU, s | before | the watermark | with both |
| --- | --- | --- | --- |
| `wide`, 15,000 mailboxes, 16 KiB mail, 400 Mbit/s: the facts come first | 20.5 | not run | 15.5 |
| `split`, 20,000 mailboxes, 2 KiB mail: the bodies come first | 14.2; 16.5 | 16.7; 20.5 | 17.6; 15.0 |
| `deep`, 90,000 messages of 2 KiB: the same | 11.1 | 10.9 | 10.2; 10.3 |
| `day`, 3,000 mailboxes, 2 KiB mail | 21.6 | not run | 19.2 |

In `day`, the bodies' share of the profile went from 17% to 10.
In `wide`, crossing off was 1.6 s and looking up 0.9, and the sender's second steps about 1.5. The stream's part of that gain is 0.2 s. The pair was safe in 1.08 times the plain copy before, and 1.09 after: the link was the limit.

**Where the bodies come first it gains nothing.** There was then little to cross off: 0.4% of `split`'s profile, and 1.6% of `deep`'s. The manifests, the lists and the check take 1 to 2%. `split`'s times look worse, and its profile shows no cause.
We had expected the review's 10 to 20% there, but its trial checked nothing.

## All at once was not enough
At first no account was safe before all were. We took that for the design's price. [The attack on it](checks/attack-the-watermark.md) showed what it meant on a narrow link: mail that had crossed long ago lost its UIDs with the receiver's disk,
an undelete waited for the whole stream, and after a cut status counted 321 messages as lacking where 38 were.

So a [sweep](../internal/replication/replica/sweep.go) checks accounts' manifests one by one while a stream lasts, resting eight times as long as it works. An account that has all its bodies tells the peer, as before.
A short stream is over before the sweep has cost anything. It runs once more when the sides are apart, and lists what is lacking. It also crosses off a 50b7ed17 peer's bodies, which are still listed.

**What is left.** With hundreds of thousands of accounts, a sweep takes minutes to come round. Apart, the sender still counts all the backlog of an account that is part way through. A rebuilt account of over 20,000 messages waits for the watermark.

## Checks
The simulator's stream leaves out bodies at random, and each watermark is held to the disk. Of 300 seeds, 133 fail without manifests, 65 without a rebuilt account's, and 4 if a sweep ends more than it has checked. `test/stories/catchup/watermark_test.go` cuts the link and the power within a millisecond of "safe",
after a cut or a loss of power in mid-stream, with bodies that the stream leaves out or that collection moves, and reads each side alone.
