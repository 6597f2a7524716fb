# Cyrus as a second rival

## The problem
Every comparison was with Dovecot 2.3. The review of 50b7ed17 found that Cyrus 3.6, with one master, needs about half of Dovecot's CPU to catch up.
So we were measuring against the weaker rival. The review ran Cyrus from a shell script, outside `twinlab bench`.

## Choices
| question | chosen | instead of, and why |
| --- | --- | --- |
| How to run it | A product in `lab/pair`, sharing `rival.go` with Dovecot. | Calling the script: it has fixed ports, which tests can't share. |
| How to get it | `.ci/unpack-cyrus` unpacks Debian's packages. | Installing them removes Dovecot. |
| One master or two | One wherever the benchmark needs no write on side b. | A flag, which would let us pick the flattering one. In the review, a catch-up took 27 to 31 CPU seconds with one, and 37 to 46 with two. |
| Streams | Eight, fed by a splitter that deals the sync log out by user. | The stock one: the review's catch-up on a RAM disk took 13 s, against 3.0. |
| Inboxes | Made on a, with no syncs, and the disk copied to b. | Making them on each side would give each two identities. |
| Passwords | Not checked, on loopback. | A sasldb, which needs a Berkeley DB writer. |

The last is in Cyrus's favour, as is turning off duplicate suppression, conversations and the status cache. The splitter is ours, and its CPU counts as Cyrus's.
Cyrus doesn't support two masters, so its wrong answers in `split`, `day` and `day-split` break no promise of its own. Nor has the splitter been ruled out as a cause.

## What failed
- **One master gave no lag figures.** Both of the sender's addresses were side a's, so it took every delivery for a failover. Half of the probes would also have watched the side that took the mail.
- **`day-split` ended at a MOVE:** side b had no Archive. The lab had cut the link after a moment's silence, without looking. It now waits until a rival's side b shows the folders.
- **`day` ended at a refused connection.** With no status to ask, clients moved at once, to a side that was still starting. With few commands a second it didn't show. They now move when mail begins to cross.
