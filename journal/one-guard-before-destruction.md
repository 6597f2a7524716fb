# One guard before destruction

**The problem.** Each command that destroys mail looked for a legal hold in its own way, and three tests said whether an account had mail. FL2, FL3, FL4, L5 and UP8 came of that.

**The rules** are in `merge/hold.go`. `HasMail` counts all that could be lost, and `MayDestroy` is asked inside `Erase`, `DiscardCopy`, `Purge` and `DiscardQuarantined`.
`Bare` was the obvious test for "no mail", and is wrong for it: it counts memos and revoked rights, which an old disk retells to an account that has left, so a move back would have needed `--discard`.

**Asking the pair.** Only a pair knows what is on its disks. The options were weighed by reading, and none was measured:

| option | why not |
| --- | --- |
| Call its admin port, and refuse on any error | `account erase` and `pair remove` are documented to work with only the directory, which opens no server. |
| Have the pair note each hold in the directory | A second source of truth, and out of date just when a side is cut off. |
| A request in the directory, which a side answers | Chosen. It costs each server one watch, and needs no new role in etcd. |

A side consents only if it can speak for its peer: linked and current, or told that the peer is gone. Silence is a refusal, after 15 s.

**Each refusal needs a way out.** So `pair remove` has `--gone`, and a stray copy's hold can be released with `--pair`. Releasing the owner's instead would have expired its deleted mail within a minute.

**Not done.** The simulator's judge knows nothing of these rules.
