# Leaving a router

A router only copies bytes, which may be compressed, so it can't see where a command ends. It took 2 s of silence for that.
That cut a long COPY which was then made (PB12), and never moved a client that polls each second (FR9).

| option | |
| --- | --- |
| Not quiet while the client spoke last. | It fails for a NOOP with a COPY behind it, and for any untagged line. It does nothing for FR9. Not built. |
| Cut what is left after a while. | It ends FR9, and brings PB12 to every busy client. Not built. |
| A new command that asks the server for a goodbye. | It can't be put into a client's stream, and 1.3.0 lacks it. Not built. |
| **End the session's input.** | Chosen. Servers already answer all that they have before they obey a half-close, and carry out no command that is cut short. |

So silence only decides who goes first. The others go after 5 s at a replaced side, and in the second half of a drain.
The first build ended their input at once, which cut uploads (AV2). So it waits until the server has spoken last.
A server gets 30 s for its last answers, or the rest of the drain. One whose disk hangs gets none.

## Guesses
The router's throttle (FD5) is entered only once the side is connected and has proved its key. Around the whole login, a
hundred logins to a dead pair would have held every place of a webmail server's address. The delays are counted from
the same moment as the server's, so they overlap, and a refusal takes no longer than before.
