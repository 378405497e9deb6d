package wire

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"regexp"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/view"
)

const documentPath = "../../docs/wire-format.md"

func readDocument(t *testing.T) string {
	document, err := os.ReadFile(documentPath)
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}

func TestDocumentedVectors(t *testing.T) {
	vectors := vectortest.Read(t, documentPath)
	network, key, multihash := identity.NetworkID(vectors["network"]), identity.NewKey([32]byte(vectors["seed"])), vectors["multihash"]
	id, claim := key.ID(), record.NewClaim(network, key, 300, multihash)
	nodeID, tag, position1, position2 := id.Position(), claim.ComputeTag(network, multihash), v1.Scheme{}.Locate(multihash), v2.Scheme{}.Locate(multihash)
	lease := &record.Lease{Sequence: 2, Expiry: 1_900_000_000_000, Serials: []record.SerialRange{{First: 1, Last: 5}, {First: 300, Last: 300}}, Addresses: [][]byte{{4, 127, 0, 0, 1}}}
	lease.Sign(network, key)
	prefix := keyspace.NewPrefix(position2, 12)
	keys := keyspace.Prefix{}.Child(0).Child(1).Set()
	endpoint := identity.Endpoint{ID: id, Address: netip.MustParseAddrPort("127.0.0.1:4100")}
	membership := &view.View{ID: view.ID{Keyspace: 2, Epoch: 1000}, PreviousEpoch: 9, Members: []view.Member{view.NewMember(endpoint, 7)}}
	context := Context{Keyspace: 2, ViewEpoch: 1000, PolicySequence: 3}
	emptyPage, _ := v2.Scheme{}.Open(network, position2, vectors["v2-group"])
	pageKey := sha256.Sum256(network.NewPreimage("page-key", codec.Func(func(c *codec.Codec) { c.Fixed(position2[:]) })))
	vectors.Check(t, []string{"network", "seed", "multihash", "v2-group"}, vectortest.Vectors{
		"peer-id":         id[:],
		"node-id":         nodeID[:],
		"v1-position":     position1[:],
		"v2-position":     position2[:],
		"tag":             tag[:],
		"claim":           codec.Encode(&claim),
		"lease":           codec.Encode(lease),
		"page":            emptyPage,
		"page-key":        pageKey[:],
		"v1-group":        v1.Scheme{}.Seal(network, position1, codec.Encode(&record.Page{HasMore: true})),
		"prefix":          codec.Encode(&prefix),
		"set":             codec.Encode(&keys),
		"view-preimage":   membership.NewPreimage(network),
		"policy-preimage": policy.NewGenesis().NewPreimage(network),
		"failure":         Encode(NewFailure(FailureBusy, "busy")),
		"query":           Encode(&Query{Context: context, Prefix: prefix, NeedsContacts: true, Read: &Read{ReaderVersion: 2}}),
		"query-reply":     Encode(&QueryReply{Context: context, Versions: 3, Time: lease.Expiry, PrefixLength: 12, IsLeased: true, Authoritative: keyspace.FullSet()}),
		"store":           Encode(&Store{Context: context, Batch: record.Batch{Entries: []record.Entry{v2.Scheme{}.NewEntry(network, multihash, claim)}, Leases: []*record.Lease{lease}}}),
		"store-reply":     Encode(&StoreReply{Context: context, Receipt: Receipt{IsAcknowledged: true}}),
	})
}

func TestDocumentListsEveryMessageAndField(t *testing.T) {
	document := readDocument(t)
	for number, prototype := range messageTypes {
		if prototype == nil {
			continue
		}
		messageType := reflect.TypeOf(prototype).Elem()
		pattern := fmt.Sprintf("(?m)^\\| %d \\| `%s` \\|", number, messageType.Name())
		for field := range messageType.Fields() {
			pattern += ".*\\b" + field.Name + "\\b"
		}
		if !regexp.MustCompile(pattern).MatchString(document) {
			t.Errorf("the document has no row that matches %s", pattern)
		}
	}
}
