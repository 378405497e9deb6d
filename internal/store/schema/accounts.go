package schema

import (
	"encoding/binary"
	"math"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/sorted"
)

// accountTable has every account of a store, in 32 bytes each. Most writes come from a provider that is not recent, and
// two seeks for its rows would cost as much as the insertion of 30 entries. The zero value loads the rows when it is first read.
type accountTable struct {
	states   sorted.Map[accountState]
	isLoaded bool
	// emptiedCount is the deletions of a usage row since the load. Their accounts stay until the next load.
	emptiedCount int
}

type accountState struct {
	usage
	// freeSerial is above the lease rows of all providers with the account, unless it is math.MaxUint64.
	freeSerial uint64
}

func (peer account) getKey() uint64 { return binary.BigEndian.Uint64(peer[:]) }

// get returns the state of peer in the rows of reader.
func (a *accountTable) get(reader kv.Reader, peer account) accountState {
	if !a.isLoaded {
		a.isLoaded = true
		for _, loaded := range []table{usageTable, leaseTable} {
			for key, value := range kv.ScanPrefix(reader, loaded.newKey()) {
				a.applyMutation(reader, &kv.Mutation{Key: key, Value: value})
			}
		}
	}
	if c := a.states.Seek(peer.getKey()); c.HasKey(peer.getKey()) {
		return *c.GetValue()
	}
	return accountState{}
}

func (a *accountTable) findOrAdd(peer account) *accountState {
	key := peer.getKey()
	c := a.states.Seek(key)
	if !c.HasKey(key) {
		a.states.Insert(c, key, accountState{})
		c = a.states.Seek(key)
	}
	return c.GetValue()
}

// applyMutation takes one of usageTable or leaseTable. It fails reader if that is corrupt.
func (a *accountTable) applyMutation(reader kv.Reader, mutation *kv.Mutation) {
	switch {
	case !a.isLoaded:
	case table(mutation.Key[0]) == leaseTable:
		provider, lastSerial := parseLeaseKey(reader, mutation.Key)
		state := a.findOrAdd(account(provider[:]))
		state.freeSerial = max(state.freeSerial, min(lastSerial, math.MaxUint64-1)+1)
	case !checkKeySize(reader, mutation.Key, 1+len(account{})):
	case mutation.IsDeletion:
		a.findOrAdd(account(mutation.Key[1:])).usage = usage{}
		if a.emptiedCount++; a.emptiedCount > max(a.states.Len()/2, chunkSize) {
			*a = accountTable{}
		}
	default:
		decodeRow(reader, mutation.Key, mutation.Value, &a.findOrAdd(account(mutation.Key[1:])).usage)
	}
}

// getUsage returns that of peer before the transaction.
func (t *transaction) getUsage(peer account) usage { return t.cache.accounts.get(t.Reader, peer).usage }

// isFree is true only if no lease row of provider ends at or after serial.
func (t *transaction) isFree(provider providerKey, serial uint64) bool {
	freeSerial := t.cache.accounts.get(t.Reader, account(provider[:])).freeSerial
	return serial >= freeSerial && freeSerial < math.MaxUint64
}
