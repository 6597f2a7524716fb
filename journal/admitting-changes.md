# Admitting a machine's changes

`admit` took a [spare's](spares.md) mail and dropped the rest. For a drill that is right. For a side that was rolled back and then served users, it undid acknowledged deletions, flags and passwords ([admit](bugs/admit-drops-acknowledged-changes.md)). The two leave the same records, so only the operator knows which it is.

| default | why not |
| --- | --- |
| Drop, with a warning | That was 1.2.0. The warning was the same whether or not there was anything to lose. |
| Keep | A drill's script, grant or erasure would reach production. |
| **Refuse, if there is anything to drop** | Chosen. A machine that has only taken mail is admitted as before. |

**The host counts.** The spare's own count of its log's lines includes those that the pair has heard, and the tree that a resumed side retells, so it would refuse harmless machines. So the spare sends the lines without bodies, and the host counts those that would change something. That comes before the spare is made to stand by, so a refusal changes nothing.

**`--keep-changes`** sends the log as a replaced machine's, and the account commands as a peer's. What it deletes waits in quarantine. A snapshot with its memory reuses positions, so lines that seem heard are merged all the same, and a deletion counts only if its eight bytes of hash are those of the pair's message.

**What a spare has agreed with some other peer** is in no log (K178, K179). To refuse every machine that has met another peer would stop a plain use: the snapshot that the present pair admits has met one too, and has nothing to lose. To merge its records as if they were a log was not tried, as the merge goes by positions. So it sends the records that its log doesn't tell of, the host counts them as it does lines, and any that would change something need `--drop-changes`. The command waits for as long as that count gets further.

## Left
- Those agreed changes can't be kept, and a deletion whose tombstone has expired isn't counted.
- A spare with 1.2.0 can do neither, and so needs `--drop-changes`. So does a machine of which only a stand-in has anything.
- The simulator admits only with the changes dropped.
