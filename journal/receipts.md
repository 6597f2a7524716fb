# When has a client got its mail?

## The problem
A FETCH stores `\Seen`, and POP3's QUIT deletes. Both waited until the mail had "left the server", which meant a write to the socket. The kernel takes megabytes at once.
So a line that broke, or our own `close` with input unread, left mail marked or deleted that no client had ([CL6](bugs/CL6-a-stop-reset-a-client-that-pipelined.md), [B1](bugs/B1-quit-deletes-unsent-mail.md)).

## The options
| | |
| --- | --- |
| Only close with care | It mends a planned stop, and not a line that breaks. |
| Store `\Seen` at the client's next command | A client that pipelines has sent that already, and the flag is due before the OK. |
| Wait until the client's machine has acknowledged every byte (`SIOCOUTQ`) | Chosen. It is all that TCP can tell. It can't see past a proxy, or into a client that crashes. |

## What it costs
A client that waits for its OK sends nothing, so its machine delays the acknowledgement. It doesn't delay that of a second packet, so the last byte is now sent by itself.
These are 200 FETCHes of one unread message each, of up to 90 KB, over loopback, in one run each on a busy machine:

| | median | 90% |
| --- | --- | --- |
| 1.1.0 | 2.7 ms | 6.2 ms |
| waiting for the receipt | 50.4 ms | 56.5 ms |
| the same, with the last byte apart | 5.2 ms | 9.1 ms |

On a real line it is one more round trip for each 64 messages that become seen. `BODY.PEEK`, and mail that is seen already, pay nothing. Nor does a POP3 client that waits for its mail before QUIT, as that command carries the acknowledgement.

A session that ends closes its sending half, and drops input until all is acknowledged or the client closes. It gives up after 2 s without progress, so a client that has vanished adds that to a planned stop. Nothing is marked by then that has not arrived.
