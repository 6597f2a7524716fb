# What a sender can make a script cost

**The problem.** A script over its limit has no effect, and the mail goes to INBOX. But most of a run's effort is the script's size times the message's, so a sender could switch off the spam rule and the archive
([LM6](bugs/LM6-an-attachment-voided-a-script.md), [LM7](bugs/LM7-a-long-header-hid-fields-from-scripts.md)). Our wrong guess was that charging more exactly would do. It only moved the line.

**The rule.** Effort inside a test of the message is counted apart, with five times the limit. Over that, the message gets 451. Only what no message can cause, such as building strings, fails the script.

| option | why not |
| --- | --- |
| A limit that grows with the message, and fails the script | Some script is always just under it for plain mail. Not built. |
| An allowance for each byte, and the rest charged to the script | A list of fifty words in one pattern is over any allowance that stops a hostile one. Not built. |
| A test that runs out is false | A guess, and `if not body ... { discard; }` would lose mail by it. Not built. |
| Bounce at once | A user who has hundreds of body rules would lose honest mail, with no time to mend the script. |

Deferring is fair only if honest mail hardly ever meets the limit. A pattern of eight alternatives took over ten steps for each byte of any text. So the walk now remembers where each character led
from each set of paths, within 1 MiB, and an ordinary pattern costs one unit for a character.

**What it costs.** A hostile script can work for 5 s on a small message and 26 s on one of 8 MiB, within its account's share, and again at each of the MTA's retries.

**A second wrong guess** was that honest mail would not meet the limit. One pattern with a bounded gap did, on a 6 MB table ([DC1](bugs/DC1-a-bounded-gap-deferred-honest-mail.md)).
We then let a body that was too much fail a user's script, and defer only for the operator's. That chose between two harms, and honest mail met both
([DW1](bugs/DW1-the-operators-patterns-defer-an-honest-message-for-good.md), [DW2](bugs/DW2-an-honest-table-voids-a-users-redirect.md)). So the one rule is back, and the work is cut instead.

## Keeping honest mail under the limit
It is counting that makes a pattern's sets of paths many: after `[0-9].{0,40}` there is one for each placing of digits among the last 40 characters. Once a walk's memory has filled four times:

1. It tries the pattern with `*` or `+` for each counted repeat. That has few sets, and matches more. So it rules out a text that lacks the pattern's words.
2. Otherwise [a sweep](../internal/frontend/sieve/sweep.go) moves the paths as bits, 64 at a time.

| units for a byte of a table, at most, by the test | without the words | with them |
| --- | --- | --- |
| `[0-9].{0,40}(bitcoin\|wallet)` | 2 | 8 |
| a gap of 1,000 | 2 | 40 |
| a gap of 40 groups, `(.\|\r\n)` | 2 | 80 |

One walk serves all of a body's parts, or a hundred small tables would each pay for filling its memory. And the limit grows by 512 units for each byte, up to the 8 MiB that a test reads.
So a script that costs less than that gets through a message of any length.

| option | why not |
| --- | --- |
| Look for the pattern's literals | `[0-9].{30}[g-z]{3}` has none. The uncounted pattern does the same in less code. Not built. |
| In a gap, keep only the youngest path | It does nothing for `.{30}`, and two gaps still multiply. Not built. |
| No limit but the clock's minute | A hostile script would get that minute from a small message, and a busy server would defer what an idle one takes. |
| Refuse at upload a script that some body could take over the limit | It would refuse stored scripts that get through all the mail that they really meet. |

**What is left.** A script of over about 630 units for a byte still defers the largest messages until someone shortens it. Any bound on work leaves such a script.
