package announce

import (
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// baseCopies bounds the records that servers of the base keyspace may hold. Old readers still find those after its
// writes have stopped, so they need their withdrawals. No other id may get one there, which would reveal its region.
type baseCopies struct {
	lastSerial uint64
	// expiry is in Unix milliseconds.
	expiry int64
}

func (b *baseCopies) Code(c *codec.Codec) {
	codec.Uint(c, &b.lastSerial)
	codec.Uint(c, &b.expiry)
}

// addWrite follows the end of a write in the base keyspace.
func (b *baseCopies) addWrite(w *writer.Write) {
	for i := range w.Records {
		if r := &w.Records[i]; w.Placements[i].HolderCount > 0 {
			b.lastSerial, b.expiry = max(b.lastSerial, r.Entry.Claim.Serial), max(b.expiry, r.Lease.Expiry)
		}
	}
}

// mayHaveCopies reports whether the servers of version need the withdrawal of serial.
func (p *Provider) mayHaveCopies(version keyspace.Version, serial uint64) bool {
	return p.isWritten(version) || version == keyspace.BaseVersion && serial <= p.baseCopies.lastSerial && p.getNow().UnixMilli() < p.baseCopies.expiry
}
