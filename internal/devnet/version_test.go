package devnet

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestSelectForShare(t *testing.T) {
	current := &state{}
	current.appendMixedPeers(config.RoleServer, 0.45, 8) // 3.6 rounds to 4.
	for _, test := range []struct {
		version  keyspace.Version
		share    float64
		expected []string
	}{
		{NewVersion, 0.70, []string{"server-4", "server-5"}},
		{NewVersion, 0.68, []string{"server-4"}},
		{NewVersion, 1, []string{"server-4", "server-5", "server-6", "server-7"}},
		{NewVersion, 0.5, nil},
		{NewVersion, 0.1, nil},
		{OldVersion, 0.25, []string{"server-3", "server-2"}},
		{OldVersion, 0, []string{"server-3", "server-2", "server-1", "server-0"}},
		{OldVersion, 0.9, nil},
	} {
		if actual := getNames(selectForShare(current.Peers, test.version, test.share)); !slices.Equal(actual, test.expected) {
			t.Errorf("version %d, share %v: selected %v, expected %v", test.version, test.share, actual, test.expected)
		}
	}
}
