package census

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestOldPeersNameOnlyProvidersAndSubnets(t *testing.T) {
	counter := NewCounter(&config.Parameters{HeartbeatInterval: time.Minute})
	record := func(now time.Duration, id byte, address string, version keyspace.Version, profile Profile) {
		counter.Record(now, identity.PeerID{id}, netip.MustParseAddr(address), version, 0)
		counter.RecordProfile(identity.PeerID{id}, profile)
	}
	record(0, 1, "192.0.2.1", 1, Profile{"offline", 9})
	record(time.Hour, 2, "192.0.2.2", 1, Profile{Release: "v1.0"})
	record(time.Hour, 3, "192.0.2.3", 1, Profile{"v1.0", 7})
	record(time.Hour, 4, "2001:db8:1:2::4", 1, Profile{Release: "\x1b[2J"})
	record(time.Hour, 5, "192.0.2.5", 1, Profile{"v1.0", 8})
	record(time.Hour, 5, "192.0.2.5", 2, Profile{"v1.0", 8}) // upgraded

	origin := Origin{netip.MustParseAddr("192.0.2.0"), "v1.0"}
	expected := OldPeers{
		Groups:    []ClientGroup{{origin, 2}, {Origin{netip.MustParseAddr("2001:db8:1::"), UnknownRelease}, 1}},
		Providers: []OldProvider{{identity.PeerID{3}, origin, 7}},
	}
	if actual := counter.ListOldPeers(time.Hour); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the old peers are %+v, expected %+v", actual, expected)
	}
}

func TestTruncatedOldPeersKeepTheLargestProviders(t *testing.T) {
	counter := NewCounter(&config.Parameters{HeartbeatInterval: time.Minute})
	const clientCount = 2 * MaxListLength
	for index := range clientCount {
		id := identity.PeerID{byte(index), byte(index >> 8)}
		counter.Record(0, id, netip.AddrFrom4([4]byte{10, id[0], id[1], 1}), 1, 0)
		counter.RecordProfile(id, Profile{"v1.0", index + 1})
	}
	peers := counter.ListOldPeers(0)
	if !peers.IsTruncated || len(peers.Groups) != MaxListLength || len(peers.Providers) != MaxListLength || peers.Providers[0].ProvidedCount != clientCount {
		t.Errorf("truncated is %t, with %d groups and %d providers, the first %+v", peers.IsTruncated, len(peers.Groups), len(peers.Providers), peers.Providers[0])
	}
}

// A heartbeat with a longer name could not be decoded, and its client would not count.
func TestLongReleaseNameIsReplaced(t *testing.T) {
	if release := (Profile{Release: strings.Repeat("a", MaxReleaseLength+1)}).Sanitize().Release; release != UnknownRelease {
		t.Errorf("the release is %q, expected %q", release, UnknownRelease)
	}
}
