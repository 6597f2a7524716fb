# When the directory is wrong about where the mail is

## The problem
The directory decides which pair serves an account, and twice it can't know: when a lone pair joins ([T30](bugs/T30-a-second-pair-hid-mailboxes.md)),
and after it is restored ([T10](bugs/T10-an-unfinished-copy-was-served.md)). Both times a pair served an empty or outdated mailbox, and only another pair knew better.

## Options for joining
These were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| Document `pair=` better. | A database has no such field. And a lone pair's keys may have an id or an old name in them, so the right pair is not enough. |
| `pair add` asks the pair's admin port. | The pair may be stopped, and the command has no key of it. |
| Put every new name on the one pair that has not run yet. | It guesses if there are two, and still gets the keys wrong. |
| The pair takes its accounts back by itself. | A pair that was broken into could then draw any account and its password hash to itself. And two people may have one name. |
| The pair says what it has, and commands wait for that. | Chosen. |

At each start in a fleet, a side writes the names and keys that it had as a lone one, before it announces its public key. So a pair with no key has not spoken, and commands don't choose while there is one.
A fleet's only pair needn't have run for an import, as there is no choice, and the file has the keys. `account follow` waits even then.

A pair that starts first has an empty share, and would bounce all its mail. Deferring only its names would miss aliases, and the routers. So it marks itself as joining, and nobody calls any name unknown until all its accounts have a place.
Only each side's first start sets that mark ([T40](bugs/T40-the-second-side-brought-an-account-too-late.md)), or an upgrade would turn a line that was deleted long ago into 451s for the whole fleet.

## Claims
No command can wait for a pair that the directory has never heard of. So a pair that joins *claims* the accounts that are elsewhere and have messages on it. Their owner then refuses them, until `--assume` or `pair reclaim` names one.
After a restore, a pair claims what that took from it.

Claims are made only at those two moments. A standing claim on all mail that a pair doesn't own looked simpler. But then one pair that is restored from an old backup would shut healthy accounts on the others,
and so would every rightful `--assume`. Such mail only makes its own pair critical.

## Who waits after a restore
A restore shows as a jump of a billion in the revision. At 3.7 writes a second, 600 pairs need four years for half of that. Compaction is no sign, as it comes every hour.

If every pair waited for every report, one dead pair would stop the fleet. So a side that was running doubts only the accounts that it gains. One that was not doubts all, as it can't know what happened meanwhile.
A side that was running reports for its pair. Otherwise both must, since the one that stopped first may not know of the account.

## Tried
The runbook was followed once on etcd 3.4.16, from a lone pair on 50b7ed17, with the second pair left on that release, and moves both ways.
Of 878 deliveries meanwhile none bounced, and each account had its count and its UIDVALIDITY on both sides afterwards.

## What it costs, and what is left
- The words lie beside the pairs' public keys, with empty values. So etcd's roles needn't change, and 50b7ed17 passes over them. It makes no reports, and heeds no claims.
- A pair that was broken into can now make others defer mail, by a false claim or mark. It still can't read or draw any. `--assume` settles each claim, and `pair remove` then deletes its words.
- A side that starts while the directory is away serves from its copy, as it always has, and learns of a restore only when it hears from it.
  At first it did so for a second even with the directory there, which the test caught. It now looks before it serves.
- A side that has lost its copy of the share can't see the jump. It heeds claims, and [reports](what-the-directory-knows.md), but doesn't wait.
- A side that has lost the files beside its witness can't say what it had as a lone one. Its peer can. If both have, status is critical once the pair has joined.
- `account move` reads all pairs' words once for each account.
