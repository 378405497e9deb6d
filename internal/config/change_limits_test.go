package config

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

func newProductionFile() *Network {
	coordinator := identity.Endpoint{ID: identity.NewKey([32]byte{1}).ID(), Address: netip.MustParseAddrPort("192.0.2.1:4100")}
	return &Network{ID: identity.NetworkID{1}, Coordinators: identity.Committee{coordinator}, Parameters: NewProductionParameters()}
}

func TestChangesThatCouldNotBeUndoneAreRefused(t *testing.T) {
	file := newProductionFile()
	file.RequestTimeout = 200 * time.Millisecond
	for assignments, expected := range map[string]string{
		"renew_interval=1ms":                         "renew_interval is 1ms, expected 1s to 1m0s",
		"renew_interval=5m membership_lease=10m":     "renew_interval is 5m0s, expected 1s to 1m0s",
		"membership_lease=240h":                      "expected 1s to 10m0s",
		"epoch_interval=9s":                          "expected 1ms to 5s",
		"request_timeout=1ms":                        "expected 200ms to 1m0s",
		"probe_interval=1ms":                         "probe_interval is 1ms, expected 100ms",
		"max_peer_request_rate=1":                    "at least 100 ",
		"max_subnet_request_rate=1":                  "at least 1000 ",
		"renew_interval=1s membership_lease=5m":      "",
		"request_timeout=200ms epoch_interval=1ms":   "",
		"max_peer_request_rate=0 record_lifetime=1h": "",
	} {
		var change Change
		for assignment := range strings.FieldsSeq(assignments) {
			parameter, err := ParseParameter(assignment)
			if err != nil {
				t.Fatal(err)
			}
			change.Parameters = append(change.Parameters, parameter)
		}
		if _, err := change.Apply(NewFirstRevision(file), file, time.Unix(1, 0), time.Minute); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", assignments, err, expected)
		}
	}
}
