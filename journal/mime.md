# Reading messages: our own parser, not go-imap's

**Problem.** IMAP describes a message in offsets into its exact bytes. Mail may be 100 MB, or broken in any way, and
users who move from Dovecot keep the envelopes and part numbers that their clients have cached.

**Options.** go-imap's `imapserver.Extract*` functions over go-message, or a scanner of our own that records offsets.
One run of `go test -bench` on a busy machine, with a two-part message (half text, half base64) in memory:

| | go-imap beta.9 | `internal/mail/message` |
| --- | --- | --- |
| envelope | 13-26 µs, 17 kB allocated | 6-11 µs, 5 kB |
| structure, 32 KiB | 91 µs, 96 kB | 58 µs, 43 kB |
| structure, 64 MiB | 145 ms, 155 MB | 49 ms, 67 kB |
| `BODY[2]`, 64 MiB | 60 ms, 67 MB | 48 ms, 70 kB |
| of 48 awkward messages, `BODY[]` is not the message | 5 | 0 |

The last row decided it, and the memory would have. x/text still [converts charsets](charsets.md) and decomposes characters.

**Also our own, and why.** `net/mail` drops groups and routes, and decodes words that an envelope must show encoded.
`mime.ParseMediaType` loses the order and encoding of parameters. The standard base64 and quoted-printable readers stop at the
first flaw, and the rest of such a part could never be searched.

**Nothing is stored.** A FETCH parses afresh: a structure costs about a millisecond per megabyte, besides reading it. A stored structure would
be one more thing to replicate, and would freeze today's parser bugs.

That was too simple for clients that fetch an attachment in pieces, as each piece cost a pass over the whole message. So a session now keeps the
last message that it fetched only in part, with the decoder's place in it. A 24 MiB attachment in 64 pieces, one run each, over loopback:

| | afresh each time | kept | Dovecot 2.3.19 |
| --- | --- | --- | --- |
| `BODY[2]<offset.393216>` | 3.8 s | 0.13 s | 0.10 s |
| `BINARY[2]<offset.393216>` | 13.7 s | 0.28 s | 0.41 s |

What storing nothing still costs: Dovecot answers from its index cache. 5,000 messages of 33 KiB, warm disk cache, a first and a second run:

| | Twinbox | Dovecot 2.3.19 |
| --- | --- | --- |
| `FETCH 1:* ENVELOPE` | 0.21, 0.22 s | 0.17, 0.03 s |
| `FETCH 1:* BODYSTRUCTURE` | 0.78, 0.76 s | 0.22, 0.01 s |
| `SEARCH SUBJECT` | 0.18, 0.20 s | 0.01, 0.01 s |
| `SEARCH BODY` | 1.26, 1.35 s | 0.71, 0.90 s |

Clients ask for these once and keep them, so we left it. Webmail that keeps nothing would want a cache by content id.
They have [since become five times as quick](long-fetch.md) on 8 cores.

**Guessed wrong.**
- *A part's header keeps its blank line.* If a boundary follows at once, that line ending is the boundary's. The first fix then took it from
  a nested multipart whose own boundary began with the outer one. Both were found by asking Dovecot.
- *`SEARCH FROM x` is `SEARCH HEADER From x`.* It searches the envelope, which has lost its comments.
- *Part 2.1 of a plain part 2 doesn't exist.* Dovecot serves part 2, so we do.
- *The fuzzer finds what is slow.* Its inputs are too small. Repeating hostile fragments to a megabyte found a Content-Type, with an unclosed
  comment in each parameter, that took two minutes.
