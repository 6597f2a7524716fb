# Account commands, once

Each command in cmd/twinbox passed two closures, one for a lone pair's files and one for etcd, and printed from inside them. An HTTP API would have been a third copy.
A review of 43dbbf6a counted 23 methods of the same name in `roster` and `directory`. Only real processes could test a command, and no test ran one story on both.

Now `ops/accounts` has each command over one `Store`, which is a `Side` or a `Fleet`. It returns a `Result` with typed warnings, and errors for `errors.Is`, in the same words as before.
Its suite runs on both stores with a real pair, roster and etcd in one process, in under 4 s. Only the admin ports are stood in for.

## The interface
| option | |
| --- | --- |
| `Get`, `Update` and `Watch` on one record | That is where it should end, but it needs the rules out of both stores first: a rename in etcd is a transaction on aliases, members and departures, and in a pair a turn in a history that merges. |
| A method for each command | `restore` must choose among the removed owners again after it has heard the peer, so that choice would be written in each store. |
| `Change(edit)`, which lends an `Editor` | Taken. A store wraps any edit in its own waiting and telling, and the command's logic runs inside. |

Warnings were printed as they arose. They are now returned, so a command prints them at its end, before its other output. A callback would have kept the order, but an API needs them in its answer.
A legal hold is kept with the mail, so it takes a `reach.Finder` and no store. `import`, `follow` and `move` are a fleet's alone, and `last-login` asks only servers: they were written once already.

## Where the stores differ
| | a lone pair | a fleet |
| --- | --- | --- |
| No server answers | `rename`, `erase`, `accept`, the reuse of a name, and a `restore` that the peer may have overtaken fail with `NeedsPeer`. The rest warn. | Changes are made, and all but `add` warn. The reuse of a name, and `erase`, wait for the pair and then fail. |
| `erase --dry-run`, and nobody can say whether there is a hold | A warning | An error |
| A change to a whole domain | One edit: all or none | A trial of all, and then one at a time, so it may stop midway with `ErrUnfinished` |
| `add` or `remove` again, on the other side | Succeeds once, as scripts run both | Fails |
| `--pair` | Ignored | Obeyed, or `ErrNoPair` |
| `passwd --enable` | `ErrInvalid` | Lifts `nologin` |
| `restore` of an account whose line had gone missing | Warns that it has no password | Can't happen |
| The order of a list | The file's | By pair, and then by name |
| A name's key | A server is asked, as a token's holder may not read the files | The directory is asked |

The suite found no other difference. It tests the first row for a lone pair, and `--pair` and `--enable` for both. The other rows are from reading.

**Left.** Two commands at once on one `directory.Client` may get each other's warning of an unheard side, as the client keeps one list of what it has written. An API should open one for each request, or move that list into the editor.
