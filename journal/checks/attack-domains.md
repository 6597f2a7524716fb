# The attack on domains

Somebody who wrote none of it tried [domains and what is added to a quota](../domains.md), and [senders in a fleet](../senders-in-a-fleet.md), on real processes.

## What broke
- [G40](../bugs/G40-a-rebuild-warned-users-again.md): a rebuild sent quota warnings again.
- [G41](../bugs/G41-kept-domains-that-share-folders.md): kept domains that share folders held up every plan.
- [G42](../bugs/G42-unlocking-a-domain-lifts-every-lock.md), still open: unlocking a domain lifts every lock.
- [G43](../bugs/G43-counting-domains-pushed-accounts-out-of-memory.md): the count at a start pushed accounts out of memory.

## The cost
A pair with 100,000 accounts in one domain shared two cores of a busy machine, with its stores in memory. "On" has `quota.domains`, `warn` and `grace`. These are side b's CPU seconds, for each run.

| | off | on | on, after G43's fix |
| --- | --- | --- | --- |
| 20,000 deliveries to side a, each to another account | 8.7; 6.7 | 10.3; 6.7 | 7.9; 9.3 |
| A start, and a catch-up of 10,000 accounts, until the sum is right | 2.0; 1.8 | 5.7; 4.9 | 5.0; 3.8 |
| A start, and a rebuild of 30,000 accounts | 5.6; 5.0 | 7.8; 10.5 | 10.3; 8.2 |
| A start, until the sum is right | 1.1; 1.0 | 3.4; 4.5 | 3.8; 2.3 |

A delivery's cost is lost in the noise, which is 25%. **The count at each start takes 1 to 3 s of CPU and 40 MB**, in the background, and explains most of the other rows. The side serves after a second either way.
We didn't measure a build without the hook. With no domain it is one look in an empty map for each step.

The sum was right to the KiB on both sides after the deliveries, the catch-up, the rebuild and the restart, in all four runs. Four earlier runs ended on mistakes in our script.

## What held
Each was run once, after G40's fix.

| tried | result |
| --- | --- |
| An import to 91% of a quota, an expunge, an `undelete`, and then a delivery | No warning. A restore from a backup was not run. |
| A move of an account that had been warned, with deliveries to its new pair | No second warning. |
| A configuration of 50b7ed17, on a pair with that on one side | The same replies to seven deliveries and a COPY to Trash. No warning or ALERT. |
| `mail expunge '*@example.test'` asked of 50b7ed17, with `--all`, or with no folder; `account rename` with patterns | Refused. |
| `account set` for 10 accounts in a file of 100,000 | Right, but it took 13 s. The manual now says so. |
| `domain keep`, with a partner in a domain that isn't kept | That moves too, and is named. |
| Eight Dovecot configurations with odd grace, rules, warnings, `quota2` and `local_name` | Each setting was carried, or listed as left out. |
| 32 connections to `route --sasl` for 20 s, through a move, a paused side, a killed one and no directory | 23,841 right passwords were accepted, 5 put off and none refused. All 26 wrong ones were refused. The longest took 4 s, the length of the pause. |

## The tests, with a feature broken
We made eleven breaks in one build: the hook, the grace, a warning's date, the order of certificates' names, subdomains in a pattern, the refusal of a move, resuming a gathering,
two conversions from Dovecot, HAProxy's side b, and the router's second side. Ten each failed a test.

**One was not noticed:** a router that names only the better side passes `TestSendersOfAWholeFleetLogInThroughTheRouter`, which tries again after a 454 until the router has found the other.
