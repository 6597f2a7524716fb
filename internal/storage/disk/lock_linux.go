package disk

import "golang.org/x/sys/unix"

// setLock takes one that belongs to the open file, and so keeps out this process too. Pebble's kind conflicts with it.
const setLock = unix.F_OFD_SETLK
