# Backups that cost what is new

## The problem
The review of 50b7ed17 found that a backup with no changes reread the whole last one, and that a first backup made a direct read for each message: 514 s for a million small ones.
Each run also read every table of metadata twice, and walked the body index twice. At 20 TB that is 8 hours for nothing, and a run that broke off began again.

## The floor
A plain copy, which on this disk is about 1 GB/s. A backup also needs TLS at both ends, SHA-256 and a CRC: we estimate 2 CPU seconds a GB, so three cores can just keep up.
With tiny mail, half of the store is metadata, and each message costs a line of its segment's contents and two keys of the index: 1.6 µs in the profile, where the copy takes 0.7.

## The design
| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How is a new message checked? | Its CRCs, against the checkpoint's table of contents, in the very bytes that go out. | Reading it again, and comparing it with its id. | Unpacking and hashing a tiny message takes 4.4 µs. CRCs find what a disk does. Bytes that were wrong before they were written are left to the scrub and `--check`: **that is looser than before**. |
| | | Parsing the stream by itself. | A tail of zeros, or another file's records, would pass. |
| Does the caller have a table? | By name, size and time of writing. | Its hash. | Pebble's names repeat after a restore, but not with the same nanosecond. Only tables that are sent are checked. |
| Does a message lack its body? | The index is walked in a first backup, after one that lacked any, or if the disk's own lists name any. | Walking it twice, always. | With tiny mail one walk is more than the tenth that a run may read. |
| Has a shared file rotted? | A sixtieth is read in turn, and any whose size or time has changed. After any damage, all. | Reading all ([L12](bugs/L12-backup-shares-a-rotten-file.md)). | **Silent rot can now be shared for 60 runs.** The share is of bytes, with the remainder carried over, as one segment is 6% of a 1 GB store. A `--check` or a restore that meets damage leaves a mark for the next run. |
| Resuming | `partial/progress` has a line for each file that is durable and that the server called sound. | Keeping all that arrived. | A file with a hole would be trusted ever after ([T1](bugs/T1-backup-shared-a-damaged-copy.md)). |
| Parallel work | One stream, with four files read ahead, and eight being written. | Several calls. | Either release's command works with either's server, with no second protocol. |

## Measurements
`twinlab bench old --stores old --months 6 --rows backup,verify`, with `--messages 30000 --old-mean 67000` (1.6 GB), and with `--messages 500000` (0.33 GB).
Both sides, the command and the lab shared three cores, on a machine and a disk that were busy. Each figure is one run, and all runs are here.

| over a plain copy or read | 67 kB: before | now | tiny: before | now | must |
| --- | --- | --- | --- | --- | --- |
| a first backup | 10.5 | 1.84; **1.56** | 222 | 3.57; **2.54; 3.40** | 1.5 |
| a restore | 3.83; 2.92 | 1.44; 1.48; 1.07; 0.95 | 9.44; 3.14 | 1.22; 1.16; 1.13; 1.42; 1.22 | 1.5 |
| `verify`, of both sides | 2.33 | **1.55** | 9.41 | **9.04** | 1.5 |
| bytes read after 1% more, over the first's | 0.55 | 0.033; 0.043 | 0.28 | 0.096; 0.097 | 0.1 |
| the same, in MiB | 1,686 | 53; 69 | 758 | 53; 54 | |

The first figure for a first backup is from before the index was walked on several cores. The other changes were not measured one by one.

## What is left
- **A first backup and `verify` miss their must here.** All three cores were busy in `verify`, and nobody has run either on more.
- **`verify` of tiny mail can't meet it on a few cores.** It takes 8 µs a message a side, of which 3.6 are zstd's (2 for its Huffman tables) and 1.4 the walks of the index and the contents. A plain read takes 0.4.
  Only CRCs would halve that, but `verify` promises to compare each message with its id. We made its serial stages, the tables and the index, parallel instead, which gains nothing on three cores.
- After 1% of tiny mail, most of the 28 MiB that is new is not mail: Pebble's log and tables, and room made ahead in the open segments, which a server that was killed has not yet cut off.
  A compaction between two backups would make more of the metadata new, and the tenth would then be missed.

## A second look, with a profile
Two stores, of 1.0 GiB (20,000 messages of 67 kB) and 0.32 GiB (500,000 tiny ones), on three cores that others used too. The same build's CPU time varied by a third from run to run.

**The floor is the hash.** A core does SHA-256 at 1.2 GB/s here, and AES-GCM at 2.6. So a backup of the large store needs 0.85 s for the manifest's hashes and 0.8 for TLS, of the 4 CPU seconds that it takes.
The rest is copies in memory (0.6) and the kernel. On three cores 4 s is about one plain copy (1.5 s), so all stages would have to overlap perfectly.
In `verify` of large mail 45% is SHA-256, and nothing else is over 6%. With tiny mail 35% is zstd's Huffman tables and decoding.

| change, each on top of the last | store | the servers' CPU s | time, s |
| --- | --- | --- | --- |
| **A first backup:** before | large | 1.78; 1.69; 1.41 | 2.27; 2.44; 2.02 |
| Fifteen TLS records to a system call | | 1.52; 1.28; 1.38 | 2.04; 1.92; 3.82 |
| A file's next piece is hashed while the last is written | | 1.67; 1.64; 1.67 | 2.16; 2.37; 2.12 |
| Records are checked in place | | 1.71; 1.52; 1.38 | 2.18; 1.97; 2.07 |
| Later, in turn: before | | 1.95; 1.62; 2.30; 2.22 | 4.39; 2.15; 2.24; 2.73 |
| and with all three | | 1.91; 1.85; 2.12; 1.89 | 3.21; 2.42; 2.64; 2.24 |
| Before | tiny | 1.33; 1.73; 1.35; 1.49; 1.40 | 1.23; 1.37; 1.10; 1.08; 0.99 |
| With all three | | 1.42; 1.71; 1.39; 2.05; 1.44 | 1.36; 1.23; 1.22; 2.70; 1.14 |
| **`verify`:** before | large | 4.45; 4.51; 4.15; 5.59; 5.83 | 2.12; 2.15; 1.76; 3.83; 2.29 |
| Unpacking with the C library | | 4.22; 4.38; 4.18; 4.97; 5.41 | 1.95; 1.87; 1.81; 2.06; 2.23 |
| Before | tiny | 10.3; 6.11; 7.04; 8.12; 6.68 | 3.91; 2.32; 2.60; 2.88; 2.35 |
| Unpacking with the C library | | 7.38; 5.78; 5.74; 7.08; 5.99 | 2.78; 2.24; 2.17; 2.55; 2.15 |

**The backup's three changes gained nothing that these cores could show.** They shorten its two serial stages, the one stream and each file's writer, which may matter with more cores. That is not measured.
So they were taken out again, and are kept as [a patch](backups-overlapped-stages.patch): they added 90 lines, and a buffer beneath all the admin port's TLS writes.
`verify` of tiny mail gained about a tenth. **All three musts are still missed on three cores.**

What would meet them, and was not built:
- A faster checksum in the manifest would save a fifth of a backup. But 1.0 compares files by their SHA-256, so both would have to be kept.
- `verify` with CRCs alone would save about two thirds with large mail. It would no longer find a record that was wrong when it was written.
- Hashing several messages at once on one core, which takes assembly of our own.

## What we guessed wrong
With `--rows verify,backup` the lab said that a restored message was wrong. So it does at 294e0dbc with `--rows deliver,backup`: after mail has come to both sides at once, two neighbours of the same second differ.
A side that is resumed alone numbers its mail afresh, and not quite in the order of the old UIDs. Compared without order, as the `offsite` row does, nothing differs. Put `backup` first.
