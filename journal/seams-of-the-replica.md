# The seams of the replica

## The problem
Every feature had been added to one type. A review of 43dbbf6a counted 240 methods and nine locks on `Replica`. By the time of this work it had 250, in 12,700 lines.
Any file could reach any other's fields. So the verdict "safe" read five private fields of the deleted mail and the losses, and a new feature had to edit it.
The next work changes how deleted mail catches up, and needed to know what else touches that.

## What was cut
Each cut was chosen from the names that cross it, as the type checker lists them. No behaviour was meant to change.

| package | lines | its view of the engine | the engine's view of it |
| --- | --- | --- | --- |
| `replica` | 9,100, from 12,700 | | |
| `repair` | 920 | `Engine`, and 6 methods | `LossKeeper`: 5 |
| `deleted` | 1,430 | `Engine`, topics, and 4 | `BinKeeper`: 2 |
| `machines` | 1,520 | `Engine`, and 12 | `Doorkeeper`: 3 |
| `mailstore` | 440 | 6 methods, and a `Session` | none |

`Replica` has 159 methods left. Another 28 are on `Inside`, which implements the workers' interfaces, and which only package `node` is given. Most of those 28 only forward.
None of the five packages imports one of the four: `node` hands each the interfaces that it needs. `test/layout` holds that, and a ceiling of 100 methods for a type.

**Safe is now a sum of debts.** A worker's `Report` fills in its part of the status, and returns a set of five debts. `Status.judge` reads only those.
They are a set, and not a scale: a verify needs "all has crossed, though a check is outstanding", and status needs "only deleted mail is left". Neither is a level of the other.

## Where the plan was not followed
| the plan | what was built | why |
| --- | --- | --- |
| One `Engine` with `Do`, `Subscribe`, `Handle` and `Ask`. | A common `Engine` of nine methods, to which each package adds its own few. | No worker makes a client's call, but for one deletion. They need plain steps. |
| `Owed` and `Findings`, apart. | One `Report`. | The debt and the figures must come from one reading, or status could say "safe" beside "1 damaged". It takes and returns the status by value, as a pointer would put it on the heap. |
| Each name that the engine uses becomes an event. | Three small interfaces in `Crew`. | Most are calls that wait, or return an error, such as "review the losses now". An event does neither. |
| All of `losses` and `lostmail` move. | `link.pull` and the inventory stay. | Every fetch of a body goes through the first. The second only reads accounts, and has no state. |
| All of `standby`, `replaced` and `gaps` move. | Whether this machine is in service stays (`service.go`), and so do the gaps. | The meeting decides both, under the lock of the disk's record. A visit gets that lock as a `LockedDisk`, for one call. |
| Twelve files become `mailstore`. | Only the commands that run a rule and wait: folders, entries, rights, scripts and summaries. | See below. |

**Deliveries, filters, posts, large copies and handoffs stay in `replica`.** The twelve files use about 90 of the engine's names: waiters, signals, a call's
`committed` and `brought`, the turn at a memo, the flood's counters. An interface of that width would be the engine itself under another name. They are ways of waiting for the peer, which is the engine's job.
And a closure that is passed through an interface escapes, so a delivery would have paid for it. `Session` is a concrete type for the same reason.

## What it costs
The bin's subscriber ran at the end of every step. It is now behind an interface, so the engine first compares the bin with the last one, and calls it only on a change.
Three runs of each, in turn, of 3,000 deliveries on both sides, on a loaded machine:

| | before | after |
| --- | --- | --- |
| allocations for a delivery | 362, 355, 346 | 363, 349, 347 |
| its time, ms | 0.83, 0.96, 0.84 | 0.88, 0.92, 0.86 |

A session costs one more small allocation, when it is opened.
**A wrong guess:** a step that does nothing went from five allocations to six, and the new `Session` was blamed. A profile showed the same five, and a sixth in `protocol`'s raises, which had been changed in the same hour.

The start's order changed a little. The clock's record is now read before the list of losses, and the scrubs' places before the peer is looked for. Neither reads the other.

## For the catch-up of deleted mail
All that it must replace is in `deleted/catchup.go` and `offer.go`. It learns that an account is behind from `BinChanged`, and holds back "safe" with `OwesDeleted`.
If deleted mail travels with the account's records, that debt can go, and nothing in `replica` reads the bins' lists.

## Words
An old machine's "bequest" is now its hand-over, a moved message's "spare" is a duplicate, and the replica's `spare` is `earlyBodies`. The rest of the plan's words were not taken.
"Spare" is the runbook's word for a refused machine, so "stranger" in the code alone would make two words for one thing. "Lock" for a MOVE's claim would be a second meaning, beside a locked account.
"Suspended", for an account in doubt, has yet to be done.
