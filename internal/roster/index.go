package roster

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// bucketBitCount leaves about 250 servers in a bucket when 60,000 members have
// been replaced 15 times within the horizon.
const bucketBitCount = 12

// positionIndex orders the present and past servers of a keyspace by position.
// The zero value is empty.
type positionIndex struct{ buckets [][]*Server }

func getBucketIndex(position keyspace.Position) int {
	return int(binary.BigEndian.Uint16(position[:]) >> (16 - bucketBitCount))
}

func (index *positionIndex) insert(server *Server) {
	if index.buckets == nil {
		index.buckets = make([][]*Server, 1<<bucketBitCount)
	}
	bucket := &index.buckets[getBucketIndex(server.position)]
	i, _ := slices.BinarySearchFunc(*bucket, server, comparePositions)
	*bucket = slices.Insert(*bucket, i, server)
}

func (index *positionIndex) remove(server *Server) {
	bucket := &index.buckets[getBucketIndex(server.position)]
	i := slices.Index(*bucket, server) // a binary search would miss the cache at each step
	*bucket = slices.Delete(*bucket, i, i+1)
}

// scan yields the servers under prefix in ascending order of position.
func (index *positionIndex) scan(prefix keyspace.Prefix) iter.Seq[*Server] {
	return func(yield func(*Server) bool) {
		if index.buckets == nil {
			return
		}
		for _, bucket := range index.buckets[getBucketIndex(prefix.First()) : getBucketIndex(prefix.Last())+1] {
			for _, server := range bucket {
				if prefix.Contains(server.position) && !yield(server) {
					return
				}
			}
		}
	}
}
