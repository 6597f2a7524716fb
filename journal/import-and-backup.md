# Importing and backing up

## Import: where the state lives
An import must resume, and be repeated for changes. A state file beside the command can be lost, or be ahead of a pair that lost a
disk. Identities made from the source's UIDs would bring back mail once its tombstone is pruned. So each folder's name carries, as
a replicated fact, the source's UIDVALIDITY, the first UID still to come, and the modseq at which the import left the folder.
Two comparisons then decide everything: whether we have issued a number since, and whether anything has changed since.

If the folder already has mail, we still take the source's UIDVALIDITY and renumber our own: nearly all caches were made from the source.

Each run reads all flags, and doesn't use CONDSTORE, so that one path serves every source. On a busy shared machine, 103,191 messages
(405 MiB) took 16.4 s from another Twinbox, and a repeat with nothing to do took 1.6 s.

## Backup: files, not messages
A backup of messages could not restore a server's log, and so would lose what only that disk held. We copy files: a Pebble
checkpoint, and then the segments, sealed so that a name always means the same bytes. Pebble's names can repeat after a
restore, so those files are compared by hash. Hard links make every backup complete, and need no pruning of ours.
320 MiB took 1.2 s, and the next backup 0.08 s for 0.2 MiB.

We first meant to leave it to the witness and the peer to find a restored disk old. With both machines lost, neither is left,
and the backup would have issued numbers again that clients had seen. So a backup holds a mark that makes it old.

## Restoring an account needs both sides
`restore account` takes for deleted whatever the backup has and a server lacks. We tried it on a cut link, with a backup of b, and
it asked a: a message that had not crossed was there twice after the heal. Asking both sides would miss what only one has deleted. So the
command now refuses until the pair has caught up, and `--alone` is for a side whose peer is down.
