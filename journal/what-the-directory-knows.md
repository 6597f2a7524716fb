# What the directory knows, and how old that is

## The problem
"Only the directory can call a name unknown" assumed that it knows every name. It doesn't after a restore ([KN6](bugs/KN6-a-restored-etcd-bounced-an-account-with-mail.md)), while it copies a database
([KN5](bugs/KN5-a-fleet-bounced-while-its-database-listed-nobody.md), KN8, KN20), or while a pair joins (T40). One function now decides that for servers and routers: `mayLack` in internal/fleet/directory/unknown.go.
The options below were reasoned, and only the chosen ones were built. None was measured on a large fleet.

## Where a new word can go
With the roles of 1.1.0, all can read only `id`, `pair/`, `place/` and `key/`. That release takes anything under the second for a pair, under the third for an account, and any first part under `key/` for a pair that has run.
So each new word lies under `key/` and a pair that really has run, with an empty value.

## The age of a listing
| option | |
| --- | --- |
| Write the time of each listing. | It wakes every server every few seconds, and compares two clocks. |
| A lease for each follower. | A dead follower's would hide its successor's failure for three listings. |
| One key with a lease, which a good listing renews and a failed one deletes. | Chosen. If one of two followers fails, status flaps, which is true enough. |

A second key, with no lease, says that the directory is a copy. `--once` writes neither, as it may be a migration's. A new account that can't be placed doesn't fail the listing: the database itself vouches for that name.

## Names that a restore took
| option | |
| --- | --- |
| Each copy remembers what its reload dropped. | Not enough: a router with no cache, or another pair, still bounces. |
| Defer all unknown names until an operator says that all is redone. | The slip was to forget one account, and that command would be run all the same. |
| Each pair tells the fleet, before it reports. | Chosen, with the first for routers. |

Such a name is settled by any later write of its place, so nothing has to clear it in time. A lost account is also recorded as a lone pair's is, so every way of adding it finds its pair. To keep its key too was a mistake ([DF1](bugs/DF1-redoing-a-rename-gave-anothers-mail.md)).
A first version took the aliases of an account that was removed while the side was down for vanished too, as an alias leaves no trace.

## Two histories
A random stamp in each write would show a fork cheaply, but 1.1.0 writes none. To remember only the refusal misses a side that was away, and would refuse the right etcd after a wrong one had answered.
So a copy is compared with the directory's own history. To load afresh on a difference would be more available, but claims and reports need the jump that a bump gives. A refusal that asks for the bump needs no second mechanism.

## Who may claim
"No claim once the side has reported" was the first idea ([FL13](bugs/FL13-a-replaced-machine-claimed-moved-accounts.md)). But `pair excuse` and a peer report for a side too, and an excused pair must still claim.
A replaced machine could also report first, and silence the real one. So only a report that a side makes itself, while linked, closes the matter.
To let any later move settle a claim was dropped: the account may have been moved from an outdated copy.

## A clone's testimony
A clone with the witness has the same bytes as its side after a restart, so it can have the real side taken for old ([J35](bugs/J35-a-spare-spoke-to-the-directory.md)).
It would be mute if a side spoke only in a run that has met its peer. But so would every side that restarts alone, and its rollback is just what the second witness is for.
That trades a side that waits for its peer against UIDs that are given out twice, so it was not built. Instead a linked side reads its testimony every 5 s, and overrules another's. One that is alone or down still can't.
