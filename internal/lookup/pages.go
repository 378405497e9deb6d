package lookup

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
)

// maxKnownPageCount bounds the pages that a lookup keeps for digests to name.
const maxKnownPageCount = 64

type knownPage struct {
	encoded []byte
	page    *record.Page
	// outlines has the result of record.NewOutline for each keyspace that has needed it.
	outlines [keyspace.MaxVersion + 1]record.Outline
}

// knownPages is the distinct pages that a lookup has received.
type knownPages []knownPage

// decodePage returns nil if encoded is malformed.
func (pages *knownPages) decodePage(encoded []byte) *record.Page {
	if index := slices.IndexFunc(*pages, func(known knownPage) bool { return bytes.Equal(known.encoded, encoded) }); index >= 0 {
		return (*pages)[index].page
	}
	page := &record.Page{}
	if codec.Decode(encoded, page) != nil {
		return nil
	}
	if len(*pages) < maxKnownPageCount {
		*pages = append(*pages, knownPage{encoded: encoded, page: page})
	}
	return page
}

// findByHash returns nil if no page, and no outline of one, has hash.
func (s *directSearch) findByHash(hasher record.PageHasher, hash record.PageHash) *record.Page {
	l := s.lookup
	for i := range l.pages {
		known := &l.pages[i]
		outline := &known.outlines[s.scheme.Version()]
		if *outline == nil {
			*outline = record.NewOutline(s.scheme, s.router.Network.ID, l.multihash, known.page)
		}
		if *outline != nil && hasher.ComputeOutlineHash(*outline) == hash && l.canTrustOutline(known.page) || hasher.ComputeHash(known.encoded) == hash {
			return known.page
		}
	}
	return nil
}

// canTrustOutline is false if a forged claim with the short fingerprint of a true one could lead to NOT_FOUND.
func (l *lookup) canTrustOutline(page *record.Page) bool {
	return len(l.collector.records) > 0 || !slices.ContainsFunc(page.Claims, func(claim record.Claim) bool { return !l.collector.isClaimAuthentic(claim) })
}

// expectsNoPage reports whether no server has sent a page, and a replica has answered with
// authority or any page would end the lookup. Hashes would then name nothing.
func (s *directSearch) expectsNoPage() bool {
	return len(s.lookup.pages) == 0 && s.fetchCount == 0 && (s.hasAuthority || s.lookup.fansOut && s.lookup.options.Limit == 1 || s.isFallback() && s.lookup.fallbackCount == 0)
}

// findPage returns the server's page of the searched position, or nil. isMissing
// means that the reply has only the digest of a page that the lookup has not seen.
func (s *directSearch) findPage(reply *routing.Reply) (page *record.Page, isMissing bool) {
	network, read, label := s.router.Network.ID, reply.Query.Read, record.GetPageLabel(s.position)
	if read.NeedsDigests && slices.Contains(reply.Labels, label) {
		return nil, true
	}
	for _, digest := range reply.Digests {
		// In a truncated reply, the only match could be that of another position.
		if !read.NeedsDigests || reply.IsTruncated || digest.Label != label {
			continue
		}
		if page != nil { // a collision of labels, which only the groups resolve
			return nil, true
		}
		if page = s.findByHash(record.NewPageHasher(network, read.Salt), digest.Hash); page == nil {
			return nil, true
		}
	}
	for index := 0; page == nil && index < len(reply.Groups); index++ {
		if encoded, isMatch := s.scheme.Open(network, s.position, reply.Groups[index]); isMatch {
			page = s.lookup.pages.decodePage(encoded)
		}
	}
	return page, false
}
