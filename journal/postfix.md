# Postfix's questions

**Problem.** Five of six common mail stacks let Postfix check senders' passwords through Dovecot, and ask it whether an account is full. Without both, a site can't switch.

## "Try again" for a sender
Dovecot's protocol has a word for a temporary failure, `code=temp_fail`, and I sent that. Of 30 guessers at once through Postfix 3.7.11, all 30 got 535, though
the throttle had put some of them off unchecked: that Postfix doesn't read the word. An honest user would have been asked for another password. The one thing that
it answers with 454 is a lost connection, so Twinbox hangs up.

## Where to refuse mail for a full account
| option | for | against |
| --- | --- | --- |
| After the message, over LMTP (the default) | A retry is recognised first, so a message that filled the account never bounces. | Postfix has accepted the mail, and must send the bounce. |
| The policy service | The sender is still connected. | One more port. |
| At LMTP's RCPT | Works through `reject_unverified_recipient`, in a fleet too. | A retry is known by its bytes, which haven't come yet. So it is a choice, and off. |

The usage comes from this side's disk as it is. Reading it as IMAP does could make every RCPT wait for the peer. It may therefore be stale, so only a side that is linked and caught up says 552.

Nor does the policy service look a name up as LMTP does, as I first had it. Postfix asks about every recipient, and each unknown one went to the peer. With 8 connections asking flat out,
half about unknown names, and the peer frozen after two of six seconds, the slowest answer took 1.0 s. Going only by the names that the side already has, it took 7 ms, at 47,878 answers a second.

## Sockets
There is no `socket_group`: the shipped unit forbids `chown`, and a setgid folder does the same.
