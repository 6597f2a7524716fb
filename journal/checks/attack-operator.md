# A tired operator, on a lone pair

By somebody who had written none of the code. The fixes that came of it have had no other reader.

## The driver
Two real processes, under deliveries with retries on both sides, and clients that appended, moved, copied and deleted. Each story had some 60 random steps, on either side and in any order:

- A stop, a kill or a cut, and a kill in the middle of a command.
- An empty disk, a restored backup, an earlier disk, a damaged metadata file, a lost witness or the peer's.
- A new machine with its own, its peer's or an old account file; a clone of the peer's machine; a replaced machine that boots; a whole machine rolled back.
- `account add`, `rename`, `remove`, `restore` and `erase`; `mail move` and `expunge`; `backup`, `export`, `verify`, `restore account`, `declare-gone` and `resume`.
- In a quarter of the stories, steps of a running server's clock, by an hour or 40 days.

Three times in each it did what status advised, until that said OK, and read every mailbox on both sides. In the end it brought back every disk and machine. It demanded that no acknowledged mail was missing, doubled or revived,
that no UID had two messages and no agreed one changed, and that nobody had mail from before they had the name. Revival and renumbering were excused after a gap or a rollback. The driver is not in the tree.

There were over 500 stories. A third began on 101206c, built from its commit, and upgraded either side first after outages, rebuilds and removals: at OK, with faults while the releases were mixed, or in the middle of a fault.
Some took one side back with an empty disk. **None found a fault of the upgrade.**

## What broke
| bug | found by |
| --- | --- |
| [Q6](../bugs/Q6-erased-while-in-use.md): an account that was in use was erased | reading, and the driver |
| [Q7](../bugs/Q7-a-new-machine-reused-a-key.md): a new account's password opened a renamed one | reading |
| [Q8](../bugs/Q8-declared-and-then-lost.md): UIDs were used again after `declare-gone` | the driver |
| [Q9](../bugs/Q9-loss-named-another-person.md): `loss` named the wrong person | reading |
| [Q10](../bugs/Q10-an-old-line-at-a-start.md): a side that had just started filed mail by an old line | reading |
| [Q11](../bugs/Q11-mail-for-an-unknown-account.md): a replaced machine's mail had no account | the driver |

The other failures that were looked into were the driver's, or documented limits. One loss of five messages, in a story of the driver's first version with renames and a new machine, was not looked into before its record was deleted.
[O9](../bugs/O9-right-disks-emptied.md)'s prevention was also run on real processes, with a data folder on another file system.

## A second driver, for that loss
By another reader. Each story replaced a machine four times, under deliveries to every account on both sides, with renames, new passwords and reused names before and meanwhile. The new machine had its own, its peer's or an older account file,
with or without the history. There were cuts, kills, `declare-gone` and `resume`, and replaced machines that handed over. It found [Q12](../bugs/Q12-a-line-between-two-renames.md) and [Q13](../bugs/Q13-an-old-password-on-a-new-machine.md).
With those fixed, 120 stories ended at OK with no message lost, doubled or with another person. It had no IMAP changes, and no commands on a machine that had yet to link.
A new machine and a replaced one were also run with PostgreSQL, MariaDB and LDAP accounts and aliases, with no false warning.

## A third driver, for the same loss
By a third reader, with the first driver's faults, IMAP changes and commands, also on machines that had yet to link. Its judge followed each message and copy, and it kept every failing record. It is not in the tree either.

- **On 2fa5c33,** 4 of 136 stories lost mail, one of them five messages after renames and a new machine. Each time the mail came from a replaced machine or its disk, under a key that the pair didn't know: that is Q11, in one story together with Q20.
  The same four seeds lost nothing on later builds. So Q11 is the likely cause of the first loss, though without its record nothing can prove that. One more story had a message twice, after `resume`; it was not traced, and its seed passed later.
- **On later builds,** 578 stories found [Q20](../bugs/Q20-mail-under-a-forgotten-key.md), and nothing doubled or with another account. Thirteen never reached their end, as the driver misread status, or had replaced both machines at once.
  One lost three messages when both sides' logs were damaged within a second; status said that mail may be missing. In a few, a side that had not heard of an `erase` took mail for that account, which went with it.
- Deleted mail came back in 36 stories, each after a gap, a rollback or `resume` (and once in an erased account, which no client sees), and a UID was used again only after a rollback. Six of those revivals were traced, to [O9](../bugs/O9-right-disks-emptied.md)'s kind or the documented limits. The others were not.
  Flags and the renumbering of agreed UIDs were not judged.

## Not tried
Rights, a change of key, a reload, and an account that is set aside.
Also: the reason why two disks refuse to link can give way in status, for a moment, to the next broken connection's. That was seen, and left.
