package announce

import (
	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// These are the codec.Extensions of formats 2 and 3 that rows have replaced. The watermark, number 8, is skipped.
const (
	verificationExtension = 0
	fillDeadlineExtension = 6
)

// earlierSchedule is a schedule, and the buckets from its cursor on that holders lack.
type earlierSchedule struct {
	schedule
	unfilledCount int
}

func (s *earlierSchedule) Code(c *codec.Codec) {
	s.schedule.Code(c)
	codec.Uint(c, &s.unfilledCount)
}

// earlierPair is a verification lap, whose first value is its remaining buckets, or a fill's deadline and its last serial.
type earlierPair struct {
	value      int64
	lastSerial uint64
}

func (p *earlierPair) Code(c *codec.Codec) {
	codec.Uint(c, &p.value)
	codec.Uint(c, &p.lastSerial)
}

type earlierVerifications [keyspace.MaxVersion + 1]*earlierPair

func (l *earlierVerifications) Code(c *codec.Codec) {
	for version := range l {
		codec.Optional(c, &l[version])
	}
}

// decodeWithoutRows reads the rest of a state of format 2 or 3. An unfinished lap starts again.
func (s *savedState) decodeWithoutRows(c *codec.Codec, formatVersion uint64) {
	pending := &backlog.Row{Area: wholeCatalog, State: backlog.Failed}
	codec.Uint(c, &pending.Serials.First)
	codec.Uint(c, &pending.Count)
	codec.Uint(c, &pending.Expiry)
	var schedules [keyspace.MaxVersion + 1]*earlierSchedule
	for version := range schedules {
		codec.Optional(c, &schedules[version])
	}
	var verifications *earlierVerifications
	var fill *earlierPair
	if formatVersion > 2 {
		codec.Uint(c, &s.highestExpiry)
		codec.Uint(c, &s.outdatedExpiry)
		codec.Extension(c, verificationExtension, &verifications)
		codec.Extension(c, timingExtension, &s.timing)
		codec.Extension(c, storedSerialsExtension, &s.storedSerials)
		codec.Extension(c, fillDeadlineExtension, &fill)
		codec.Extension(c, baseCopiesExtension, &s.baseCopies)
	}
	if pending.Serials.First != 0 {
		s.rows = append(s.rows, pending)
	}
	for index, saved := range schedules {
		if saved == nil {
			continue
		}
		version := keyspace.Version(index)
		s.schedules[version] = &saved.schedule
		row := &backlog.Row{Area: backlog.NewKeyspaceArea(version), FillDeadline: backlog.NoDeadlineYet}
		switch isVerified := verifications != nil && verifications[version] != nil && verifications[version].value == 0; {
		case saved.unfilledCount > 0:
			row.State = backlog.Unfilled
		case version > keyspace.BaseVersion && !isVerified:
			row.State = backlog.Unverified
		default:
			continue
		}
		s.rows = append(s.rows, row)
	}
	for _, row := range s.rows {
		if fill != nil && (row != pending || pending.Expiry != 0) {
			row.FillDeadline = fill.value
		}
	}
}
