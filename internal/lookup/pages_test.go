package lookup

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestDigestNamesAKnownPageOnlyWithoutAmbiguity(t *testing.T) {
	s := &directSearch{lookup: &lookup{}, scheme: v1.Scheme{}, router: &routing.Router{Network: &config.Network{}}, position: keyspace.Position{31: 1}}
	encoded, salt, label := codec.Encode(&record.Page{HasMore: true}), record.PageSalt{1}, record.GetPageLabel(s.position)
	known := s.lookup.pages.decodePage(encoded)
	newDigest := func(label record.PageLabel, salt record.PageSalt) record.PageDigest {
		hasher := record.NewPageHasher(s.router.Network.ID, salt)
		return record.PageDigest{Label: label, Hash: hasher.ComputeHash(encoded)}
	}
	matching := newDigest(label, salt)
	for name, c := range map[string]struct {
		reply     wire.QueryReply
		page      *record.Page
		isMissing bool
	}{
		"match":               {wire.QueryReply{Digests: []record.PageDigest{matching}}, known, false},
		"another label":       {wire.QueryReply{Digests: []record.PageDigest{newDigest(record.PageLabel{9}, salt)}}, nil, false},
		"another salt":        {wire.QueryReply{Digests: []record.PageDigest{newDigest(label, record.PageSalt{2})}}, nil, true},
		"collision of labels": {wire.QueryReply{Digests: []record.PageDigest{matching, matching}}, nil, true},
		"truncated reply":     {wire.QueryReply{Digests: []record.PageDigest{matching}, IsTruncated: true}, nil, false},
		"label without hash":  {wire.QueryReply{Labels: []record.PageLabel{label}}, nil, true},
	} {
		reply := &routing.Reply{QueryReply: &c.reply, Query: &routing.Query{Query: wire.Query{Read: &wire.Read{NeedsDigests: true, Salt: salt}}}}
		if page, isMissing := s.findPage(reply); page != c.page || isMissing != c.isMissing {
			t.Errorf("%s: findPage returned %+v, %t, expected %+v, %t", name, page, isMissing, c.page, c.isMissing)
		}
	}
}
