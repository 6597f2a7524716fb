# Sorting the packages and the tests

The review of 50b7ed17 found 270 of 580 test files named for bug ids, and 17,000 lines of tests in `server/node`, which has 330 of code.
Tests on the fake clock get one thread under the race detector, so that one package set the length of `make test`.

## What was done
A program with Go's type checker cut the test files into declarations, and put them together again by a table of subjects.
A helper that two subjects reach went to `internal/lab/rig`. One that a single subject reaches stayed beside its tests, and became a function if it was a method of the rig.
Moving every method to the rig would have been simpler, but would have parted most helpers from their only test.

Every declaration in the tree, some 13,600 with 1,800 tests, was then compared with its old self, token for token, up to names.
Nothing differed but line breaks, the list of layers, and a few literals that now name their fields. Repeated helpers were merged after that.

## Times
One run each, on four cores of a busy machine, with four packages at once. Other work shared those cores during the run with `-race`.

| package | seconds | with `-race` |
| --- | --- | --- |
| damage | 53 | 238 |
| rebuild | 49 | 140 |
| sessions | 29 | 111 |
| durability | 53 | 99 |
| mail | 18 | 70 |
| slowdisk | 25 | 70 |
| catchup | 48 | 68 |
| moves | 14 | 37 |
| link | 104 | 28 |

With `-race` they add up to 860 s, which used to run in a row. With enough cores the wait is the longest, 238 s.

## What was left
- `auth` was not split into `passwd` and `login`. Each half uses the other: `password.go` needs the verifier and binds, and `Accounts` has methods in the files about quotas and databases' rows.
- `roster` keeps its name. `pair` is taken by `lab/pair`, which the tests of the same commands import.
- `node` left `server`, as `ops` imports it and `server` imports `ops`.
- The rig and `imap`'s tests keep their own small IMAP clients.
- `share` remains in what is stored or typed: etcd's keys, `<witness>.share` and `[shares]`.
