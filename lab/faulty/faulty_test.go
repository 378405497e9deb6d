package faulty_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/world"
)

// server is a holder of one record, with authority over all keys, behind an injector.
type server struct {
	*faulty.Injector
	network     *virtual.Network
	config      *config.Network
	scheme      record.Scheme
	multihash   []byte
	stored      record.Record
	stores      peer.Config
	host        host.Host
	endpoint    identity.Endpoint
	lastRequest wire.Message
}

func newServer(t *testing.T, version keyspace.Version, behavior faulty.Behavior) *server {
	t.Helper()
	key := virtual.NewKey(0)
	s := &server{network: virtual.NewNetwork(1), scheme: world.GetScheme(version), multihash: world.NewMultihash(1), endpoint: virtual.NewEndpoint(key, 0)}
	s.config = &config.Network{Coordinators: identity.Committee{s.endpoint}, Parameters: config.NewProductionParameters()}
	lease := &record.Lease{Expiry: s.network.Now().Add(time.Hour).UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: 1}}}
	lease.Sign(s.config.ID, key)
	s.stored = record.NewRecord(s.scheme, s.config.ID, s.multihash, record.NewClaim(s.config.ID, key, 1, s.multihash), lease)
	s.stores = peer.Config{Stores: map[keyspace.Version]store.Records{version: memory.NewRecords(store.Quota{})}, Catalog: memory.NewCatalog(), State: memory.NewState()}
	s.Injector = faulty.NewInjector(s.config)
	s.WrapStores(&s.stores)
	if _, err := s.stores.Stores[version].Put(key.ID(), []record.Record{s.stored}, nil); err != nil {
		t.Fatal(err)
	}
	virtualHost := s.network.AddHost(s.endpoint)
	s.host = s.WrapHost(virtualHost)
	virtualHost.SetHandler(s.WrapHandler(s))
	s.SetBehavior(behavior)
	s.AddContent(s.multihash)
	return s
}

func (s *server) HandleRequest(_ host.Caller, request wire.Message, send func(wire.Message)) {
	s.lastRequest = request
	context, records := wire.Context{Keyspace: s.scheme.Version()}, []record.Record{s.stored}
	switch request.(type) {
	case *wire.Reconcile:
		send(&wire.ReconcileReply{Context: context, Batch: record.NewBatch(records)})
	case *wire.Query:
		group := s.scheme.Seal(s.config.ID, s.stored.Position, codec.Encode(record.NewPage(records, false)))
		send(&wire.QueryReply{Context: context, Authoritative: keyspace.FullSet(), Groups: []record.Group{group}})
	default:
		send(&wire.Empty{})
	}
}

func (s *server) call(request wire.Message) (reply wire.Message, err error) {
	s.host.Call(s.endpoint, request, host.CallOptions{Timeout: time.Second}, func(message wire.Message, callErr error) { reply, err = message, callErr })
	s.network.Run(2 * time.Second)
	return reply, err
}

func (s *server) newRead() *wire.Query {
	return &wire.Query{Context: wire.Context{Keyspace: s.scheme.Version()}, Read: &wire.Read{ReaderVersion: world.NewVersion}}
}

// findDefects returns the first check that each record of the key fails, or "none".
func (s *server) findDefects(reply *wire.QueryReply) (defects []string) {
	for _, group := range reply.Groups {
		var page record.Page
		if data, isMatch := s.scheme.Open(s.config.ID, s.stored.Position, group); !isMatch || codec.Decode(data, &page) != nil {
			defects = append(defects, "group")
		}
		for _, claim := range page.Claims {
			for _, lease := range page.Leases {
				switch {
				case !lease.Covers(claim.ClaimID):
				case !claim.Verify(s.config.ID, s.multihash):
					defects = append(defects, "claim")
				case !lease.Verify(s.config.ID):
					defects = append(defects, "lease")
				case !lease.GetExpiryTime().After(s.network.Now()):
					defects = append(defects, "expiry")
				case claim == s.stored.Entry.Claim:
					defects = append(defects, "none")
				default:
					defects = append(defects, "valid but invented")
				}
			}
		}
	}
	return defects
}

func TestFalseRecordsHaveOneDefectAndNoFalseAuthority(t *testing.T) {
	for behavior, expected := range map[faulty.Behavior]string{
		faulty.ForgedClaims: "claim", faulty.WrongContent: "claim", faulty.EndlessPages: "claim",
		faulty.ForgedLeases: "lease", faulty.ExpiredRecords: "expiry", faulty.CrossScheme: "group",
	} {
		for _, version := range []keyspace.Version{world.OldVersion, world.NewVersion} {
			s := newServer(t, version, behavior)
			for range 20 {
				message, err := s.call(s.newRead())
				if err != nil {
					t.Fatal(err)
				}
				reply := message.(*wire.QueryReply)
				defects := s.findDefects(reply)
				if !slices.Contains(defects, expected) || slices.ContainsFunc(defects, func(defect string) bool { return defect != expected && defect != "none" }) {
					t.Fatalf("%s in v%d: got defects %q, expected %q", behavior, version, defects, expected)
				}
				if hasAuthority := reply.Authoritative.Contains(s.stored.Position); hasAuthority != slices.Contains(defects, "none") {
					t.Fatalf("%s in v%d: authority is %t with defects %q, expected it only with the stored record", behavior, version, hasAuthority, defects)
				}
			}
		}
	}
}

func TestReconcileReplyHasCrossSchemeEntry(t *testing.T) {
	for _, version := range []keyspace.Version{world.OldVersion, world.NewVersion} {
		s := newServer(t, version, faulty.CrossScheme)
		message, err := s.call(&wire.Reconcile{Context: wire.Context{Keyspace: version}})
		if err != nil {
			t.Fatal(err)
		}
		validator := record.Validator{Scheme: s.scheme, MaxExpiry: s.network.Now().Add(s.config.RecordLifetime)}
		if records, defect := validator.Validate(message.(*wire.ReconcileReply).Batch); len(records) != 1 || !errors.Is(defect, record.ErrCrossScheme) {
			t.Errorf("v%d: got %d valid records and defect %v, expected 1 and a cross-scheme entry", version, len(records), defect)
		}
	}
}

func TestSilentBehaviors(t *testing.T) {
	for behavior, expected := range map[faulty.Behavior][2]error{faulty.Honest: {}, faulty.PingOnly: {nil, host.ErrTimeout}, faulty.Mute: {host.ErrTimeout, host.ErrTimeout}} {
		s := newServer(t, world.OldVersion, behavior)
		_, probeErr := s.call(&wire.Query{Context: wire.Context{Keyspace: world.OldVersion}})
		if _, readErr := s.call(s.newRead()); !errors.Is(probeErr, expected[0]) || !errors.Is(readErr, expected[1]) {
			t.Errorf("%q: a probe and a read got %v and %v, expected %v", behavior, probeErr, readErr, expected)
		}
	}
}

func TestFalseCensusReplacesReport(t *testing.T) {
	for behavior, expected := range map[faulty.Behavior]keyspace.Version{faulty.FalseCensus: world.NewVersion, faulty.FalseOldCensus: world.OldVersion} {
		s := newServer(t, world.OldVersion, behavior)
		if _, err := s.call(&wire.Renew{Disk: wire.Disk{Keyspace: world.OldVersion}, Address: s.endpoint.Address, Software: world.OldVersion}); err != nil {
			t.Fatal(err)
		}
		if report := s.lastRequest.(*wire.Renew).Report; len(report) != 1 || report[0].Version != expected || report[0].Clients == 0 {
			t.Errorf("%s: got report %+v, expected only clients of version %d", behavior, report, expected)
		}
	}
}

func TestFullDiskFailsEveryWrite(t *testing.T) {
	s := newServer(t, world.OldVersion, faulty.Honest)
	records, catalog := s.stores.Stores[world.OldVersion], s.stores.Catalog
	for _, expected := range []error{syscall.ENOSPC, nil} {
		s.SetDiskFull(expected != nil)
		_, putErr := records.Put(s.endpoint.ID, []record.Record{s.stored}, nil)
		_, removeErr := catalog.Remove(nil)
		_, addErr := catalog.Add(nil, 1, []byte{1})
		for index, err := range []error{
			putErr, records.SaveState([]byte{1}), records.Delete(keyspace.Set{}), records.Expire(0),
			removeErr, catalog.SaveState([]byte{1}), addErr, s.stores.State.SaveState([]byte{1}),
		} {
			if !errors.Is(err, expected) {
				t.Errorf("write %d: got error %v, expected %v", index, err, expected)
			}
		}
	}
}
