# A shorter manual

**The problem.** A review of 43dbbf6a found the manual too long for an administrator, with limits that were hard to understand. With this release's features it had 60,400 words (`cat docs/*.md docs/runbook/*.md | wc -w`, which counts a table's bars too). The aim was under 50,000, with no reason, limit or upgrade step lost.

**The wrong guess** was that most of the excess was repetition and history. Earlier edits had squeezed that out, and left sentences too dense to shorten. The excess was true detail that no administrator acts on: how a rule works inside, and what only a client's author meets.

| step | words saved |
| --- | --- |
| The limits leave promises.md (2,391 words, now 521) for tables of trigger, symptom and remedy | None: 160 more, as most had no remedy. |
| twinlab's manual goes to `cmd/twinlab`, as the packages don't have that program | 3,300 |
| performance.md loses its commits and comparisons, which are [here](figures-of-1.2.md) | 600 |
| The reference pages and the runbook keep the rule, the limit and the remedy. The rest goes to [test/behaviour.md](../test/behaviour.md), and protocol traces to [test/dovecot](../test/dovecot/README.md). | About 7,700 |

So most of the saving is text that moved, and the repository is no shorter. The price is that a rule can be in two places, briefly in the manual and exactly beside the tests: change both.

**Not done.** The JSON names of status and etcd's roles stay in the manual, though they are long: scripts rely on the first, and tests read both. docs/internals.md, of 3,200 words, is for developers, and could leave too.

The changelog's older entries had a row for each change, even with no step. As lists of steps, the file has half as many words.
