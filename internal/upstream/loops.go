package upstream

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"strings"
	"sync"
)

const (
	// loopHeader (RFC 8586) has the id of a lookup, and the names of the gateways that its request has passed.
	// Both are loopPrefix and random text, which is in lower case in an id and in upper case in a name.
	loopHeader, loopPrefix = "Cdn-Loop", "wayfern-"
	// maxHopCount keeps loopHeader far below the limits of servers and proxies.
	maxHopCount = 64
	// lookupGenerationSize is how many later lookups a gateway serves, at least, before it forgets one.
	lookupGenerationSize = 1 << 16
)

var (
	// ErrLoop refuses a request of a lookup that already gets this gateway's records on another path.
	ErrLoop = errors.New("the lookup has already reached this gateway")
	// errTooManyHops is no ErrLoop, because no other path need have this gateway's records.
	errTooManyHops = fmt.Errorf("the request has passed %d gateways, which is the limit", maxHopCount)
)

// loopDetector lets a gateway forward each lookup once, however many paths lead to it.
type loopDetector struct {
	// name is random, so that it does not identify the peer.
	name string
	seed maphash.Seed
	// mutex guards current and previous. They have the hash of each lookup's first path, by the hash of its id.
	mutex             sync.Mutex
	current, previous map[uint64]uint64
}

func newLoopDetector() *loopDetector {
	return &loopDetector{name: loopPrefix + rand.Text(), seed: maphash.MakeSeed(), current: map[uint64]uint64{}}
}

// parseHops returns the elements of loopHeader that gateways have added.
func (d *loopDetector) parseHops(incoming http.Header) []string {
	return slices.DeleteFunc(strings.FieldsFunc(strings.Join(incoming.Values(loopHeader), ","), isListSeparator), func(name string) bool {
		return !strings.HasPrefix(name, loopPrefix) || len(name) != len(d.name)
	})
}

// admitRequest returns loopHeader for the requests that an incoming one causes.
func (d *loopDetector) admitRequest(incoming http.Header) (string, error) {
	hops := d.parseHops(incoming)
	switch idIndex := slices.IndexFunc(hops, func(name string) bool { return name == strings.ToLower(name) }); {
	case slices.Contains(hops, d.name):
		return "", ErrLoop
	case len(hops) > maxHopCount:
		return "", errTooManyHops
	case idIndex < 0:
		hops = append(hops, loopPrefix+strings.ToLower(rand.Text()))
	case !d.recordPath(hops[idIndex], strings.Join(hops, ",")):
		return "", ErrLoop
	}
	return strings.Join(append(hops, d.name), ", "), nil
}

// recordPath reports whether path is the first of its lookup. A proxy's retry has the same path, and needs the records again.
func (d *loopDetector) recordPath(lookupID, path string) (isFirst bool) {
	key, pathHash := maphash.String(d.seed, lookupID), maphash.String(d.seed, path)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, generation := range []map[uint64]uint64{d.current, d.previous} {
		if firstHash, exists := generation[key]; exists {
			return firstHash == pathHash
		}
	}
	if len(d.current) == lookupGenerationSize {
		d.current, d.previous = map[uint64]uint64{}, d.current
	}
	d.current[key] = pathHash
	return true
}

func isListSeparator(r rune) bool { return r == ',' || r == ' ' }
