# What a sender can make a script cost

**The problem.** A script over its limit has no effect, and the mail goes to INBOX. But most of a run's effort is the script's size times the message's, so a sender could switch off the spam rule and the archive
([LM6](bugs/LM6-an-attachment-voided-a-script.md), [LM7](bugs/LM7-a-long-header-hid-fields-from-scripts.md)). Our wrong guess was that charging more exactly would do. It only moved the line.

**The rule.** Effort inside a test of the message is counted apart, with five times the limit. Over that, the message gets 451. Only what no message can cause, such as building strings, fails the script.

| option | why not |
| --- | --- |
| A limit that grows with the message | Some script is always just under it for plain mail. Not built. |
| An allowance for each byte, and the rest charged to the script | A list of fifty words in one pattern is over any allowance that stops a hostile one. Not built. |
| A test that runs out is false | A guess, and `if not body ... { discard; }` would lose mail by it. Not built. |
| Bounce at once | A user who has hundreds of body rules would lose honest mail, with no time to mend the script. |

Deferring is fair only if honest mail hardly ever meets the limit. A pattern of eight alternatives took over ten steps for each byte of any text. So the walk now remembers where each character led
from each set of paths, within 1 MiB, and an ordinary pattern costs one unit for a character.

**What it costs.** A hostile script can work for five times as long on a large message, within its account's share, and again at each of the MTA's retries.

**A second wrong guess** was that honest mail would not meet the limit. One pattern with a bounded gap did, on a 6 MB table ([DC1](bugs/DC1-a-bounded-gap-deferred-honest-mail.md)).
So a body that is too much for a user's script fails that script, as it did. The operator's scripts still defer it.
