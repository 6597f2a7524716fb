//go:build cgo

package memory

// Pebble's cache lies in C's memory. Left alone, glibc gives each thread an arena of its own, and a block that is freed
// is reused only by that arena's threads. Goroutines wander between threads, so a cache of 512 MiB came to take 2 GiB.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void one_arena(void) { mallopt(M_ARENA_MAX, 1); }
static void trim(void) { malloc_trim(0); }
#else
static void trim(void) {}
#endif
*/
import "C"

// trim gives the kernel the free pages between the cache's blocks, which can come to half of its size.
func trim() { C.trim() }
