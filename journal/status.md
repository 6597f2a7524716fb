# Status: seeing both sides, and believing the figures

## Reaching the peer
A complete configuration names only the peer's link address, which may be a forwarder, and the admin port is closed to other machines by
default. So `status`, `inspect` and `verify` ask the peer over the link. They have a stream of their own: an answer to `inspect` can be megabytes, and
on the control stream a heartbeat would wait behind it. That costs one more connection for each pair. We didn't build the shared stream.

Apart, the peer's admin port is tried, at a guessed address. With both sides on one machine the guess is the server itself, so each question
says which side and pair it is for.

## How old is the backlog?
The log holds no times, and an account only knows when its backlog was last empty. A busy one on a long link never is, and would look stuck for good.
So each account times one change at a time, as TCP does a segment. That gives the lag histogram and the age of the oldest change, with no new
bytes on disk and no new look at the clock. It follows that the histogram counts rounds, not messages.

Finding the oldest reads the whole queue. That runs apart from everything else, and rests 200 times as long as it took (at most 30 s). So status
never touches the disk, and still answers when that hangs.

## The time to go
We watched `twinbox status` through `twinlab bench catchup --shape wide --mailboxes 6000 --messages 14000 --live 30 --opens 2 --link-mbit 100`, which takes 27 s.

| rule | seconds that it said (and that were really left, to about a second) |
| --- | --- |
| the slower of the two sides' estimates | 19 (18), 30 (16), 40 (13), 127 (11), 8 (7), 4 (3) |
| the estimate of the side with the most left | 21 (19), 17 (17), 14 (13), 11 (11), 7 (7), 3 (3) |

One run each. The first rule looked obviously right. But the side that was away has a small backlog of
live mail that waits behind the large one, and it rises and falls at random. Its "done" went 13%, 10%, 1%, 3%, 19%. We kept the second.

## The console
Plain modules and SVG, with no build step and no library. Mail gets into the page only as text nodes, and the content security policy forbids
every way of turning a string into markup. A server surveys the fleet itself, since a browser can seldom reach 1,200 admin ports. The grid has
been tried at 600 against stand-ins that answer only `/api/status`, and against real servers at two pairs.

Looking at it found a mistake that the tests had passed: "was 12 on a". Both sides remember a withdrawn number, so only its lane says who issued it.
