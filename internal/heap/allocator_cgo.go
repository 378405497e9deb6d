package heap

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void configure_allocator(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
#endif
}
*/
import "C"

// configureAllocator matters because Pebble takes its block cache from malloc. By
// default glibc gives each thread an arena, each of which grows towards the size
// of the whole cache, and keeps freed memtables.
func configureAllocator() { C.configure_allocator() }
