package lookup

import (
	"time"

	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/wire"
)

// readState is that of a search's last read of one server.
type readState uint8

const (
	// readUnsent also follows a pause, for a server that has not replied.
	readUnsent readState = iota
	// readPending means that the read is in flight, or that its reply is deferred.
	readPending
	readEnded
)

// replySummary is what the scheduling of reads needs of a server's last usable reply.
type replySummary struct {
	isLeased bool
	// isBlocker means that it had no authority, not even a conditional one.
	isBlocker bool
	// lacksFilter means that it had no answer of the filter, although the read asked for one.
	lacksFilter bool
}

// server is a search's exchange with one server.
type server struct {
	proof.Server
	readState readState
	// readTime is when the last read was sent.
	readTime time.Duration
	hopCount int
	// received is the context of its last reply to a read, or nil.
	received    *wire.Context
	receiveTime time.Duration
	lastReply   replySummary
	witness     claimWitness
	// sourceRound is that in which it has been asked as a source, or zero.
	sourceRound     sourceRound
	minPrefixLength int
	// filterRound is that in which it has been read again for its filter, or zero.
	filterRound sourceRound
	// isSourceDue means that it has not been asked as a source since the last retry.
	isSourceDue bool
	// isLocated means that the search has asked for the view of its region.
	isLocated bool
	// isRetried means that a read was repeated for lack of a reply, and has no answer yet.
	isRetried bool
	// hasReportedError means that it has answered its last read with an error other than overload.
	hasReportedError bool
	// hasKey means that it has replied to a read.
	hasKey bool
	// needsPages means that it has a page which the lookup lacks.
	needsPages bool
	// isFetching means that the read of that page is in flight.
	isFetching bool
	// isPaging means that its last page has a successor, whose read is in flight.
	isPaging bool
}

func (state *server) isWaiting() bool { return state.readState == readPending }
