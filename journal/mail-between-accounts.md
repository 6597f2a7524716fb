# What follows a message to another account

A MOVE between accounts makes a new message in another log. Two things stayed behind: the flags that the peer changed meanwhile
([B12](bugs/B12-a-move-to-another-account-drops-flags.md)), and the UIDL ([B15](bugs/B15-a-uidl-changed-in-another-account.md)). Independent checks found both.

## Flags
| option | verdict |
| --- | --- |
| A second handoff, with the new flags | It needs the body, which the mover's side may have let go. And where the first one's message has been deleted and pruned, it would file the mail again. Not built. |
| Flags that wait in the tombstone | That tombstone could not be pruned meanwhile, and `comesAgain` goes by whether it can: a repeated delivery would pass for a retry. Not built. |
| A *forward* under a key of its own, listed with the handoffs | Built. It has no body and makes no message, so at worst it sets a flag. The handoffs' worker drives it unchanged. |

Both sides forward what they see, since either disk may be lost, and stamps make the repeat harmless. The tombstone has the last stamp of each side that
went along, so an ordinary move makes no forward. A peer of 50b7ed17 passes over the new fields, and the newer side does the work.

Stamps now travel between accounts, whose clocks count separately, so two changes can tie. The removal then wins, on both sides.

A wrong guess: that the worker would be quick enough. A client that looked as soon as the pair was "caught up" saw the old flags in most of 20 runs.
A side now calls itself current only once its worker has been through its new forwards. Clients don't wait for that, as it would tie each account's reads to all others.

## UIDLs
The first cure carried one UIDL everywhere, and lost mail. A message now has one for each account, and regains it only where it is free.
The simulator (seed 1693) showed that "free" was too strict: a side that had only the other account's log still held the message itself. So it also remembers its identity there.

## The index
"Is it free?" needs an index by UIDL, and so does [T11](bugs/T11-a-better-disk-doubled-restored-mail.md), where a search for each message took 16 s in place of 0.1 s.
An index of all accounts would cost a key for each imported message, on both sides, and a migration. So an account makes its own at the first question, in one
reading of its messages, and keeps it from then on. Only a restore, or mail that comes back, asks. A delivery and a catch-up pay one comparison.
