# Compressing bodies

The disk and the link bound a catch-up, but a delivery may also cost only an eighth of Dovecot's CPU. A body is
encoded once, as it is received; the same record is stored, sent, and stored again. The peer decodes it only to check its id.
The machine was loaded, as [body-storage.md](body-storage.md) describes.

## With or without
`go test ./internal/replication/bodysync -run - -bench 'Live/crowd|CatchUp/shuffled' -benchtime 70000x`, three alternating runs, both sides on one disk:

| | none (599959e) | zstd (68bded0) |
| --- | --- | --- |
| catch-up, bodies a second | 20,300, 19,000, 19,500 | 23,300, 21,800, 23,000 |
| live, bodies a second | 13,200, 12,500, 13,500 | 14,400, 15,600, 15,500 |
| live, CPU µs a body on both sides | 348, 383, 368 | 551, 517, 502 |
| one sender, median until durable on both, ms | 0.46, 0.49, 0.45 | 0.65, 0.59, 0.65 |

Compression is about 15% faster here, and a capped link or a full disk gains the whole ratio. But zstd cost 160 µs of a budget of some 750.

## Which
| one core | ratio | encode, MB/s | decode, MB/s |
| --- | --- | --- | --- |
| S2 | 1.03 | 1,658 | 5,372 |
| Huffman alone | 1.37 | 569 | 892 |
| zstd, fastest | 1.38 | 374 | 787 |

That Huffman alone does as well says that nearly all of the gain is from base64's six bits in eight. So we undo the base64 itself,
with vector instructions, and give zstd only the text around it (c0ccc90). Lines count as base64 only if they encode to the same bytes again.

| `go test ./internal/storage/segment -run - -bench Codec`, SHA-256 included | ratio | encode, µs a body | verify, µs a body |
| --- | --- | --- | --- |
| zstd | 1.38 | 117 | 78 |
| base64 undone, then zstd (kept) | 1.43 | 77 | 51 |

The decoded bytes are not compressed further, so an attachment of plain text saves only a quarter. Blocks are 64 KiB, and the first 8 KiB so that
a header is cheap to read. First blocks of 4, 8 and 64 KiB gave ratios of 1.37, 1.38 and 1.37 with zstd.
