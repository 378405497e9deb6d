package lookup

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
)

// maxKnownPageCount bounds the pages that a lookup keeps for digests to name.
const maxKnownPageCount = 64

type knownPage struct {
	encoded []byte
	page    *record.Page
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
		*pages = append(*pages, knownPage{encoded, page})
	}
	return page
}

// findByHash returns nil if no page has hash.
func (pages knownPages) findByHash(hasher record.PageHasher, hash record.PageHash) *record.Page {
	for _, known := range pages {
		if hasher.ComputeHash(known.encoded) == hash {
			return known.page
		}
	}
	return nil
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
		if page = s.lookup.pages.findByHash(record.NewPageHasher(network, read.Salt), digest.Hash); page == nil {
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
