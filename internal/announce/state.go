package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// counters are the next serial and the last lease sequence. They restart from the
// clock's nanoseconds, which they cannot overtake, so a wiped or restored disk
// reuses none; the saved values cover a clock that was set back.
type counters struct {
	serial, sequence uint64
	// highestExpiry is that of any signed lease, and outdatedExpiry that of any with earlier addresses.
	highestExpiry, outdatedExpiry int64
}

func getNanoseconds(now time.Time) uint64 { return uint64(max(now.UnixNano(), 0)) }

// maxSerialJump makes two starts from one backup unlikely to share serials, and allows a million starts.
const maxSerialJump = 1 << 44

// getFirstSerial returns the next serial after a start. A saved one that is ahead of the clock
// may be from a backup, so that another run has already continued from it.
func getFirstSerial(h host.Host, savedSerial uint64) uint64 {
	if clockSerial := max(getNanoseconds(h.Now()), 1); savedSerial+sharedSerialCount < clockSerial || savedSerial == 0 {
		return clockSerial
	}
	return savedSerial + sharedSerialCount + 1 + h.Random().Uint64N(maxSerialJump)
}

// savedState lets a provider resume after a restart. It is saved with every
// addition and lease, and soon after any other change.
type savedState struct {
	counters
	// orderedVersion is the last keyspace whose schedule follows its own positions.
	// Software without a converter used those of the base keyspace for later ones.
	// It is keyspace.MaxVersion if a schedule follows conversions, and always in releases up to 3fdd3c1 that have a converter.
	orderedVersion keyspace.Version
	// originHash is that under which the rest holds.
	originHash [8]byte
	rows       backlog.Snapshot
	schedules  [keyspace.MaxVersion + 1]*schedule
	// timing is nil unless it has a priorExpiry in the future.
	timing *timing
	// storedSerials is nil unless it has an unexpired one.
	storedSerials *storedSerials
	// baseCopies is read from the states of earlier releases, which have no sentCopies.
	baseCopies *copyBounds
	sentCopies *sentCopies
	// restoreSequence is as in Provider.
	restoreSequence *savedSequence
}

type savedSequence uint64

func (s *savedSequence) Code(c *codec.Codec) { codec.Uint(c, s) }

// These are the numbers of the codec.Extensions of savedState.
const (
	timingExtension          = 2
	storedSerialsExtension   = 4
	baseCopiesExtension      = 10
	restoreSequenceExtension = 12
	sentCopiesExtension      = 14
)

func (s *savedState) Code(c *codec.Codec) {
	formatVersion := c.FormatVersions("provider state", 2, 4)
	codec.Uint(c, &s.serial)
	codec.Uint(c, &s.sequence)
	s.orderedVersion.Code(c)
	c.Fixed(s.originHash[:])
	if formatVersion < 4 {
		s.decodeWithoutRows(c, formatVersion)
		return
	}
	s.rows.Code(c)
	for version := range s.schedules {
		codec.Optional(c, &s.schedules[version])
	}
	codec.Uint(c, &s.highestExpiry)
	codec.Uint(c, &s.outdatedExpiry)
	codec.Extension(c, timingExtension, &s.timing)
	codec.Extension(c, storedSerialsExtension, &s.storedSerials)
	codec.Extension(c, baseCopiesExtension, &s.baseCopies)
	codec.Extension(c, restoreSequenceExtension, &s.restoreSequence)
	codec.Extension(c, sentCopiesExtension, &s.sentCopies)
}

// limitRows ends the rows of interrupted additions at the last saved serial, so that a retry can read their ids by serial.
func (s *savedState) limitRows() {
	s.rows = slices.DeleteFunc(s.rows, func(row *backlog.Row) bool {
		if row.Keyspace == backlog.AllKeyspaces && row.Area != wholeCatalog {
			row.Serials.Last = min(row.Serials.Last, s.serial-1)
		}
		return row.Serials.First > row.Serials.Last
	})
}

// edit is the provider as work that changes the catalog, or signs, sees it.
type edit struct {
	*signer
	// now is Provider.getNow, and localTime the local clock.
	now, localTime time.Time
	// networkTime is the median of the servers' clocks, however few have answered.
	networkTime      time.Time
	uptime           time.Duration
	state            savedState
	latestPageExpiry int64
	// isFillPending is record.Lease.IsFillPending of the leases that the edit signs.
	isFillPending bool
	// sentCopies and sendingKeyspaces give the sentCopies of each encodeState.
	sentCopies       sentCopies
	sendingKeyspaces keyspace.Versions
}

// encodeState returns the state to save, with the counters as they are now. An edit that calls it must fail unless it is saved.
func (e *edit) encodeState() []byte {
	e.state.counters, e.state.sentCopies = e.counters, e.newSentCopies()
	return codec.Encode(&e.state)
}

// editCatalog offloads work after all earlier edits.
func (p *Provider) editCatalog(work func(*edit) error, done func(error)) {
	p.edits.Submit(1, p.newEditTask(work, done))
}

// editCatalogFirst is editCatalog ahead of the waiting edits, so work must not depend on them.
// On a slow disk each of those takes a commit, and they would delay renewals until records lapse.
func (p *Provider) editCatalogFirst(work func(*edit) error, done func(error)) {
	p.edits.SubmitFirst(1, p.newEditTask(work, done))
}

func (p *Provider) newEditTask(work func(*edit) error, done func(error)) func(release func()) {
	return func(release func()) {
		p.signer.network = new(*p.Router.Network) // a revision may change the parameters during work
		e := &edit{signer: &p.signer, now: p.getNow(), localTime: p.Router.Now(), uptime: p.Router.Uptime(), latestPageExpiry: p.latestPageExpiry}
		e.networkTime, _ = p.Router.GetNetworkTime()
		e.state = savedState{orderedVersion: p.getVersion(), originHash: p.hashOrigin(), rows: p.backlog.NewSnapshot()}
		e.state.storedSerials = p.storedSerials.getUnexpired(e.now.UnixMilli())
		if p.timing.priorExpiry > e.now.UnixMilli() {
			e.state.timing = new(p.timing)
		}
		e.sentCopies, e.sendingKeyspaces = p.sentCopies, p.selectSendingKeyspaces()
		e.sentCopies.policySequence = max(e.sentCopies.policySequence, p.Router.Directory.GetPolicy().Sequence)
		if !p.backlog.Has(backlog.Sending|backlog.Failed|backlog.Deferred, wholeCatalog) {
			p.restoreSequence = nil
		}
		e.state.restoreSequence = p.restoreSequence
		e.isFillPending = p.isBaseFillAwaited()
		for version, r := range p.rotations {
			if r != nil {
				// After the clock is set back, a retry confirms an earlier expiry than its page had.
				p.limitExpiries(r.version, getExpiry(e.network, e.now))
				e.state.schedules[version] = new(r.schedule)
				if r.version > p.getVersion() {
					e.state.orderedVersion = keyspace.MaxVersion
				}
			}
		}
		var err error
		p.offloadCatalog(func() { err = work(e) }, func() {
			p.lastSerial, p.lastOutdatedExpiry, p.highestExpiry = p.signer.serial-1, p.signer.outdatedExpiry, p.signer.highestExpiry
			if err == nil {
				p.commitSentCopies(e)
			}
			done(err)
			p.observeBacklog()
			release()
		})
	}
}

// scheduleSave saves progress, whose loss would only repeat work.
func (p *Provider) scheduleSave() { p.saveTimer.Schedule(p.Router.Network.ProbeInterval) }

func (p *Provider) saveState() {
	p.editCatalog(func(e *edit) error { return p.Catalog.SaveState(e.encodeState()) }, func(err error) {
		if err != nil {
			p.Logger.Error("cannot save the provider state", "error", err)
		}
	})
}

// addItems returns the serial of each multihash, and the first that is new.
func (p *Provider) addItems(e *edit, multihashes [][]byte) (serials []uint64, firstNewSerial uint64, err error) {
	return p.addItemsWith(p.Catalog, e, multihashes)
}

func (p *Provider) addItemsWith(editor store.Editor, e *edit, multihashes [][]byte) (serials []uint64, firstNewSerial uint64, err error) {
	e.reserveSerials(len(multihashes))
	firstNewSerial = e.serial
	e.serial += uint64(len(multihashes))          // a failed write may prove durable
	e.sequence = max(e.sequence, p.startSequence) // later withdrawals must follow the requests
	if serials, err = editor.Add(multihashes, firstNewSerial, e.encodeState()); err != nil {
		return serials, firstNewSerial, err
	}
	e.serial = firstNewSerial
	for _, serial := range serials {
		e.serial = max(e.serial, serial+1)
	}
	return serials, firstNewSerial, p.saveRequests(e, serials)
}
