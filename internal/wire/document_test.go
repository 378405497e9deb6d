package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/view"
)

func readDocument(t *testing.T) string {
	document, err := os.ReadFile("../../docs/wire-format.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}

// readVectors returns the lines "NAME = HEX" of the document. A value may
// contain spaces and continue on indented lines.
func readVectors(t *testing.T) map[string][]byte {
	vectors := map[string][]byte{}
	for _, match := range regexp.MustCompile(`(?m)^([a-z0-9-]+) += ([0-9a-f ]+(?:\n +[0-9a-f ]+)*)$`).FindAllStringSubmatch(readDocument(t), -1) {
		value, err := hex.DecodeString(strings.Join(strings.Fields(match[2]), ""))
		if err != nil {
			t.Fatalf("vector %s: %v", match[1], err)
		}
		vectors[match[1]] = value
	}
	return vectors
}

func TestDocumentedVectors(t *testing.T) {
	vectors := readVectors(t)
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
	for _, input := range []string{"network", "seed", "multihash", "v2-group"} {
		delete(vectors, input)
	}
	for name, actual := range map[string][]byte{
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
	} {
		if expected, exists := vectors[name]; !exists || string(actual) != string(expected) {
			t.Errorf("%s = %x, but the document has %x", name, actual, expected)
		}
		delete(vectors, name)
	}
	for name := range vectors {
		t.Errorf("vector %s is not checked", name)
	}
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
