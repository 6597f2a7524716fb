# Erasing in bounded memory

## The problem
Emptying an account took about 2 KB of memory for each message, on both sides ([OP6](bugs/OP6-an-erasure-held-the-whole-account-in-memory.md)). An account may have five million.
Its own records are neighbours, and can go as a range. Its references to bodies lie in the order of the bodies, and must go one by one.

## Options
| option | |
| --- | --- |
| Mark the account, and drop its records in later steps. | Every rule, snapshot and rebuild would have to know of a half-empty account. A move fills the account again in the very next lines. |
| One step that reads a page at a time, with all references in its batch. | Two keys of about 75 bytes for each message: by reckoning, still over a gigabyte for five million. |
| **One step, which lists the references on disk.** | Chosen. Only the store knows of it. |

Only the third was built.

## How it works
After its first 4,096, a step writes the references that it lets go of to pages of their own. They mean nothing until the step's batch adds their head.
The commit then deletes the references, a page to a batch, before the account is unlocked. A start does that for a list with a head, and drops one without.

Two things could have lost mail:

- The same step may take a reference up again, when the peer's lines empty an account and then fill it. Replaying both in order would leave the body unreferenced for a moment, and collection could take it. So those references are in the head, and are passed over.
- 1.1.0 knows nothing of the lists. If it ran after a crash, the account may have come back since. So a start works off only the lists of the last epoch. The references of an older one stay, which costs their space.

The simulator's store has no lists, so only the store's own tests cover them.
