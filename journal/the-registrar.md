# The registrar

**The problem.** A side may show UIDs only up to a limit that somebody else has stored, or a survivor can't know where to go on. While the sides are apart the peer can store nothing.
And a small jump is safe only if the pair never went on without the survivor, which two servers can't always know. A third party answers both. This page is about carrying that out; the rules are in `protocol/registrar.go`.

## Can a survivor vouch for itself?
It would spare a lone pair the operator's word: a side that has run without a break since it last met its peer seems not to be a machine that was replaced. The model of the limits says no.

| in the model, with no registrar and up to three losses | result |
| --- | --- |
| An unbroken survivor vouches. | **Fails in eight steps.** The link ends. Side a meets an empty disk, and shows mail. Both are lost. The first b, which was only cut off, has run all along, meets an empty disk, and goes on below what a has shown. |
| The same, but a machine that is replaced is always stopped. | Holds, in 7,938,846 states. |

So the rule is safe just if nobody ever replaces a machine that still runs. That is what an operator does when a site is cut off, and what healing does by itself. It was not built.

## No step to forget
| way | verdict |
| --- | --- |
| The runbook says to run `declare-gone`. | It is a step that does nothing visible, and without it all seems well until webmail fails. |
| A new machine stands by until somebody vouches. | No: mail would stay on one disk for want of a word. |
| The command that writes the new machine's files vouches. | **Kept,** as `twinbox replace-peer`. It replaces the copying by hand of a configuration, a key and the present accounts. A new disk needs nothing, as its witness vouches. |

## Where the rules live
The first build kept them outside the core: a *book* with a random name, a term, and sealed entries, over a backend that could only load and compare-and-swap. Each side counted its writes, and wrote now and then while apart,
so that a book which was restored to before any of them showed it. A separate exchange over the link chose the registrar in two phases. It is in [a patch](the-registrar-as-a-book.patch), and was never wired in or run.

It lost to a `Register` with a pure `Serve`, chosen at the meeting. The simulator can play that, the meeting is already the one moment at which both disks agree, and a backend is left with one call.
What that gave up: a stand-in sees the names of the accounts that raise a limit, and a rollback within one term is noticed only if the backend can tell.

## Telling a restore
| backend | how | what it misses |
| --- | --- | --- |
| etcd | The manual's restore adds a billion to the revision. A register whose last change is half that far back counts as absent. | A restore without the bump, in the same term. |
| A stand-in | The file has its own inode's number and time of birth. A copy that is put back has others, and counts as absent. | A snapshot of the machine or the file system. |

The number alone was the first idea. But each write replaces the file, and a file system may hand the two numbers out in turn. The time of the last change was the second, and a `chown` would have passed for a restore.
Nothing is deleted or written back: an absent register rules `Forgotten` until the pair has caught up, and begun a term.

## Which one
A fleet offers only its directory, under `witness/PAIR/`, which the documented roles already allow. A lone pair offers its stand-ins, and the meeting takes one that both name alike.
Two are left out. One on the peer's host would be lost with it, and then mean a wide jump where the witness alone gives a small one. One on loopback would be another machine for each side, so that the survivor
would read an empty register, and be vouched for. A name that leads each side to another service has that fault too, and is not detected.

## Waiting
Only a hello shows that the peer's disk is empty, and both sides must size the jump from the same two hellos. So that meeting ends, the survivor asks, and the next one has the answer. A silent registrar costs 2 s, once.
The first stories hung: that wait was under a `sync.Mutex`, for which the fake clock stands still.

## Measured
| | |
| --- | --- |
| A quiet folder's gap, on real processes beside etcd or a stand-in, with no declaration | 65,536 |
| The same folder, after 34,816 messages while apart | the same UIDVALIDITY; 69,633 shown, and the survivor at 140,805 or 209,921 |
| 200,000 messages on a link, a thousand a call, on the fake clock | no wait over 3 s, and one UIDVALIDITY |
| The same on real processes, a hundred to an APPEND | the longest took 0.17 s; one UIDVALIDITY |
| A raise behind 16,000 changes on a link of 25 KB/s | up to 8 s in some runs at first, and now 3.3 s at most, in 2 of 200 ([UL1](bugs/UL1-a-raise-waits-on-a-narrow-link.md)) |

That last test at first uploaded 20,000 messages over 10 KB/s, and waited 11 s. I took that for a raise in a queue. With an allowance of eight million it waited 15 s: the upload was only faster than the link.

The folder that takes 50 messages a second for eighteen hours was also written as a story on whole servers. It had not ended after 15 minutes and 4 GB, so it was dropped. Only `protocol`'s test of that name plays it.
