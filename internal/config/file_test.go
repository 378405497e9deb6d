package config

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/wayfern/wayfern/internal/identity"
)

func newEndpoint(seed byte) identity.Endpoint {
	return identity.Endpoint{
		ID:      identity.NewKey([32]byte{seed}).ID(),
		Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), 4000+uint16(seed)),
	}
}

func newNetwork() *Network {
	return &Network{
		ID:           identity.NetworkID{1},
		Coordinators: identity.Committee{newEndpoint(1), newEndpoint(2)},
		Operators:    []identity.PeerID{newEndpoint(3).ID},
		Bootstrap:    []identity.Endpoint{newEndpoint(4)},
		Parameters:   NewProductionParameters(),
	}
}

// minimalNetwork has two lines.
var minimalNetwork = "id = '01000000000000000000000000000000'\ncoordinators = ['" + newEndpoint(1).String() + "']\n"

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected it to contain %q", err, expected)
	}
}

func TestDirectoryRoundTripsEveryField(t *testing.T) {
	network := newNetwork()
	for field, value := range reflect.ValueOf(&network.Parameters).Elem().Fields() {
		switch {
		case value.CanInt():
			value.SetInt(value.Int() * 2)
		case value.CanFloat():
			value.SetFloat(value.Float() / 2)
		case value.Kind() == reflect.Bool:
			value.SetBool(!value.Bool())
		default:
			t.Fatalf("parameter %s has unsupported type %s", field.Name, field.Type)
		}
	}
	network.ReannounceInterval = 90*time.Minute + 10*time.Second
	settings := Peer{
		Role: RoleClient, Listen: netip.MustParseAddrPort("[::1]:1"), Advertise: netip.MustParseAddrPort("127.0.0.1:2"),
		API: "localhost:3", ProviderAddresses: []string{"/ip4/127.0.0.1/tcp/4"}, MaxEntries: 5, MaxEntriesPerWriter: 0,
		UpstreamRouters: []string{"http://127.0.0.1:6"}, UpstreamTimeout: Duration(time.Second),
		IsAPITokenRequired: true, HandoffTimeout: Duration(time.Minute), LogLevel: slog.LevelWarn, LogFormat: LogFormatJSON,
	}
	directory, key := filepath.Join(t.TempDir(), "data"), identity.GenerateKey()
	if err := InitDirectory(directory, key, network, settings); err != nil {
		t.Fatal(err)
	}
	if err := InitDirectory(directory, identity.GenerateKey(), newNetwork(), NewPeer(RoleServer)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second InitDirectory = %v, expected fs.ErrExist", err)
	}
	loadedKey, loadedNetwork, loadedSettings, err := LoadDirectory(directory)
	if err != nil {
		t.Fatal(err)
	}
	if loadedKey.ID() != key.ID() || !reflect.DeepEqual(loadedNetwork, network) || !reflect.DeepEqual(loadedSettings, settings) {
		t.Errorf("loaded %+v and %+v, expected %+v and %+v", loadedNetwork, loadedSettings, network, settings)
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), KeyFileName), identity.GenerateKey()
	if err := SaveKey(path, key); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v, expected mode 0600", info, err)
	}
	if err := SaveKey(path, identity.GenerateKey()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second SaveKey = %v, expected fs.ErrExist", err)
	}
	if loaded, err := LoadKey(path); err != nil || loaded.ID() != key.ID() {
		t.Errorf("LoadKey did not return the first key: %v", err)
	}
	_, err := LoadKey(writeFile(t, "text"))
	expectError(t, err, "not a libp2p Ed25519 private key")
}

func TestOmittedParametersTakeDefaultsInEveryEncoding(t *testing.T) {
	content := minimalNetwork + "[parameters]\nrecord_lifetime = '96h'\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	expected := NewProductionParameters()
	expected.RecordLifetime, expected.ReannounceInterval = 96*time.Hour, 44*time.Hour
	expected.RequireForwardSecrecy, expected.RequireCertificates = false, false // as in the files of earlier releases
	for _, variant := range []string{content, "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n"), utf16} {
		network, err := LoadNetwork(writeFile(t, variant))
		if err != nil || network.Parameters != expected {
			t.Errorf("LoadNetwork(%q) = %+v, %v, expected %+v", variant, network, err, expected)
		}
	}
}

func TestRequireForwardSecrecyIsWrittenOnlyIfSet(t *testing.T) {
	network := newNetwork()
	for _, expected := range []bool{true, false} {
		content, err := EncodeNetwork(network)
		if err != nil || strings.Contains(string(content), "require_forward_secrecy") != expected {
			t.Fatalf("EncodeNetwork = %s, %v, expected the key = %t", content, err, expected)
		}
		if loaded, err := LoadNetwork(writeFile(t, string(content))); err != nil || loaded.RequireForwardSecrecy != expected {
			t.Errorf("LoadNetwork = %+v, %v, expected RequireForwardSecrecy = %t", loaded, err, expected)
		}
		network.RequireForwardSecrecy = false
	}
}

func TestLoadNamesTheDefect(t *testing.T) {
	for content, expected := range map[string]string{
		"[parameters]\ndwel = '1s'":              `:4: unknown key "parameters.dwel"`,
		"[parameters]\ndwell = '1 day'":          `:4: parameters.dwell: duration "1 day" must be`,
		"[parameters]\ndwell = 3000000000":       `duration "3000000000" must be`,
		"[parameters]\nreannounce_interval='0s'": "reannounce_interval is 0s",
		"[parameters]\nfault_count = 'five'":     ":4: parameters.fault_count: cannot decode TOML string into a value of type int",
		"operators = ['Qm']":                     `peer id "Qm"`,
		"format_version = 2\nnew_key = 1":        "format_version is 2",
		"bootstrap = [":                          ":3: ",
	} {
		_, err := LoadNetwork(writeFile(t, minimalNetwork+content))
		expectError(t, err, expected)
	}
	for content, expected := range map[string]string{
		"\nport = 1":                                  `:2: unknown key "port"`,
		"role = 'relay'":                              `role is "relay"`,
		"listen = 'localhost'":                        ":1: listen: ",
		"listen = ''":                                 "listen is empty",
		"advertise = '0.0.0.0:4100'":                  "advertise has address 0.0.0.0:4100",
		"api = 'http://localhost:4180'":               "expected HOST:PORT",
		"max_entries = -1":                            "max_entries is -1",
		"max_entries_per_writer = -1":                 "max_entries_per_writer is -1",
		"provider_addresses = ['1.2:3']":              "provider_addresses: ",
		"provider_addresses = ['']":                   "provider_addresses: ",
		"provider_addresses = ['/ip4/0.0.0.0/tcp/1']": "unspecified IP address",
		"provider_addresses = ['/dns/" + strings.Repeat("a", 300) + "']":         "expected at most 256",
		"provider_addresses = [" + strings.Repeat("'/ip4/127.0.0.1',", 17) + "]": "has 17 entries",
	} {
		_, err := LoadPeer(writeFile(t, content))
		expectError(t, err, expected)
	}
}

func TestValidateRejectsImpossibleNetworks(t *testing.T) {
	for expected, change := range map[string]func(*Network){
		"id is missing":                  func(n *Network) { n.ID = identity.NetworkID{} },
		"coordinators has 0 entries":     func(n *Network) { n.Coordinators = nil },
		"coordinators has 10 entries":    func(n *Network) { n.Coordinators = slices.Repeat(n.Coordinators, 5) },
		"repeats peer id":                func(n *Network) { n.Coordinators[1].ID = n.Coordinators[0].ID },
		"repeats address":                func(n *Network) { n.Coordinators[1].Address = n.Coordinators[0].Address },
		"has address 127.0.0.1:0":        func(n *Network) { n.Bootstrap[0].Address = netip.MustParseAddrPort("127.0.0.1:0") },
		"bootstrap lists coordinator":    func(n *Network) { n.Bootstrap = n.Coordinators },
		"fault_count is 18":              func(n *Network) { n.FaultCount = 18 },
		"probe_interval is -1s":          func(n *Network) { n.ProbeInterval = -time.Second },
		"renew_interval (10s) must be":   func(n *Network) { n.RenewInterval = n.MembershipLease },
		"epoch_interval (10s) must be":   func(n *Network) { n.EpochInterval = n.MembershipLease },
		"reannounce_interval (48h0m0s)":  func(n *Network) { n.ReannounceInterval = n.RecordLifetime },
		"clock_tolerance (48h0m0s)":      func(n *Network) { n.ClockTolerance = n.RecordLifetime },
		"churn_rate is NaN":              func(n *Network) { n.ChurnRate = math.NaN() },
		"max_clients_per_subnet is -1":   func(n *Network) { n.MaxClientsPerSubnet = -1 },
		"new_only_gate is 95":            func(n *Network) { n.NewOnlyGate = 95 },
		"prefer_new_gate is 0":           func(n *Network) { n.PreferNewGate = 0 },
		"prefer_new_gate (0.7) must not": func(n *Network) { n.NewOnlyGate = 0.5 },
	} {
		network := newNetwork()
		change(network)
		expectError(t, network.Validate(), expected)
	}
	network := newNetwork()
	network.Parameters = NewDevelopmentParameters(5 * time.Second)
	if err := network.Validate(); err != nil {
		t.Errorf("development parameters are invalid: %v", err)
	}
}
