package faulty

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxContentCount bounds the multihashes that a server remembers.
	maxContentCount = 4096
	// maxScanCount bounds the stored records that one false reply is made from.
	maxScanCount = 1024
)

// schemes has the scheme of each version. A faulty server knows both, whatever its software.
var schemes = [...]record.Scheme{1: v1.Scheme{}, 2: v2.Scheme{}}

func getOtherScheme(scheme record.Scheme) record.Scheme {
	return schemes[len(schemes)-int(scheme.Version())]
}

// content is a multihash that the server knows, with its position in each keyspace.
type content struct {
	multihash []byte
	positions [len(schemes)]keyspace.Position
}

// AddContent tells the server a multihash, as if it had guessed the CID. It also
// learns those that old readers send. Of other keys it knows only what it stores,
// so in v2 it can neither sign a claim for them nor answer for an absent one.
func (i *Injector) AddContent(multihash []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if slices.ContainsFunc(i.contents, func(known content) bool { return bytes.Equal(known.multihash, multihash) }) {
		return
	}
	added := content{multihash: multihash}
	for _, scheme := range schemes[keyspace.BaseVersion:] {
		added.positions[scheme.Version()] = scheme.Locate(multihash)
	}
	i.contents = append(i.contents[max(len(i.contents)+1-maxContentCount, 0):], added)
}

// target is a key that a reader may be asking for.
type target struct {
	position keyspace.Position
	// multihash is nil if the server does not know it.
	multihash []byte
	// stored has the server's records of the key, expired ones included.
	stored []record.Record
}

// findTargets returns the stored and the known keys under prefix. It blocks.
func (i *Injector) findTargets(version keyspace.Version, prefix keyspace.Prefix) (targets []*target, err error) {
	getTarget := func(position keyspace.Position) *target {
		index := slices.IndexFunc(targets, func(t *target) bool { return t.position == position })
		if index < 0 {
			index, targets = len(targets), append(targets, &target{position: position})
		}
		return targets[index]
	}
	i.mutex.Lock()
	records, contents := i.stores[version], i.contents
	i.mutex.Unlock()
	for _, known := range contents {
		if prefix.Contains(known.positions[version]) {
			getTarget(known.positions[version]).multihash = known.multihash
		}
	}
	if records != nil {
		scanCount := 0
		err = records.Scan(record.NewPrefixRange(prefix), 0, func(r *record.Record) bool {
			t := getTarget(r.Position)
			if t.stored = append(t.stored, *r); version == keyspace.BaseVersion {
				t.multihash = r.Entry.Key
			}
			scanCount++
			return scanCount < maxScanCount
		})
	}
	return targets[:min(len(targets), wire.MaxGroupCount)], err
}
