# A budget for open files

## The problem
Only strangers were bounded by the limit on open files. In the review of 50b7ed17, 2,100 IDLE sessions under a limit of 2,000 made the server exit, in both of two
runs, when the metadata next opened a table. A failover doubles a side's sessions, so the survivor was the likeliest to go.

## The design
`support/openfiles` counts what clients can make the server hold for long. The reserve is 4% of the limit, at least 800, and at most half.

| of 20,000 | |
| --- | --- |
| connections for IMAP, POP3 and ManageSieve | at most 19,200 |
| connections for LMTP and Postfix | 100, and whatever is free |
| messages that clients are reading or sending | 100, and whatever is free; one account gets a quarter of what it finds |
| the metadata's tables | 450; Pebble's default of 1,000 from a limit of about 45,000 |
| the link, the admin port, logs, segments being written or swept | 150, not counted |

A connection beyond the budget is closed before it has cost anything. Near the limit each new connection evicts a silent stranger, so those can't keep users out ([L49](bugs/L49-evicted-before-it-spoke.md)).
Should files run out all the same, opening a table waits up to 20 s for one, as creating a file did already.

## Options
| option | outcome |
| --- | --- |
| Reserve `lmtp.max_connections` and Pebble's 1,000 in full | By arithmetic only 15,000 sessions fit in 20,000. |
| Refuse a connection whose descriptor has a high number | It needs no counting, but what fits then varies with the store, and nothing is kept for tables that have yet to be opened. Not built. |
| Count connections only | A slow download holds a second file, so a few hundred would take the reserve. |
| Count every opening of a body | Written first. Stalled clients could then have refused the link its reads. |
| Count every read in the body store, and no upload | One account could have all reads refused ([N23](bugs/N23-stalled-downloads-refused-every-read.md)), or take the reserve ([N24](bugs/N24-stalled-uploads-used-up-the-files.md)). |
| Keep strangers to half of the files, as before | 13,107 retries; 99% back in 33.4 s. |
| Let strangers have what sessions leave (chosen) | No retry; 99% back in 31.1 s. |

The last two are single runs of `twinlab bench herd --sessions 19000 --cores 4 --scheme PLAIN` under a limit of 20,000, on a **busy machine**. All 19,000 came back in both.

## What is left
On a server that is full, about fifteen accounts that stall together can take the 100 files for messages. Others' transfers are then refused until some are free.
The file of a large message that is arriving by LMTP is not counted, as the MTA is trusted not to stall.
