# Settings on trial

## The problem
One text configures every side of a fleet, and many of its keys are read only at a start. So a wrong path did nothing for weeks, and then kept all sides down after a power cut ([PB3](bugs/PB3-settings-that-no-side-can-start-with.md)).
The healer made it worse: it seated a doomed side on each host in turn.

## What was weighed
| option | why not |
| --- | --- |
| The command reads the files. | It runs on etcd's machine, which doesn't have them. |
| The agent reads them. | It is root. [US2](bugs/US2-settings-name-a-file-that-no-side-may-read.md) has a file that only root can reach. |
| The running side checks at a reload. | The file has been replaced by then, and a seed or an empty host has no side to ask. |
| A list of the keys that name files. | The next such key would be left out. |
| Run `config check` as the side's user. | It also wants the volumes, the stand-ins and the database to answer. Their outage would refuse good settings. |

**Chosen:** the agent runs `twinbox host try` as the side's user, which calls `server.New`, as a start does. The key, the directory and the data folder are left out, so it works before there is a copy, and beside a disk that hangs.
Only an exit status of 1 is a refusal. A trial that is killed or runs out of time decides nothing, and is repeated.

- **Each host tries the fleet's settings too,** as its stand-in's user. Otherwise a spare host that lacks the certificate is found out by a healing. One that refuses gets no new sides.
- **The command puts the last text back.** To keep the old files is not enough, as a new side has none, so no healing could begin.
- **A side that refuses still takes a new stand-in.** Our first design simply left its file alone. It would then have gone on lodging with a host that was being drained. So the stand-ins are written into whichever text is kept.

A trial in two phases, with nothing stored until all hosts agree, would spare the second in which some sides have the new `allow` lists. It needs a new range in etcd, and new roles for every host that has joined.

## What shuts people out
To ask whenever any key goes would make each script pass `--yes`, which then guards nothing. The command compares the configurations that the two texts give, and asks only about networks, tokens' keys, services and the certificate.
