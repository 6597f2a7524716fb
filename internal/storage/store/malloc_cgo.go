//go:build cgo

package store

// Pebble's cache lies in C's memory. Left alone, glibc gives each thread an arena of its own, and a block that is freed
// is reused only by that arena's threads. Goroutines wander between threads, so a cache of 512 MiB came to take 2 GiB.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
