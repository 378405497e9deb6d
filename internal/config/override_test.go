package config

import (
	"log/slog"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestOverridesReplaceTheValuesOfTheFile(t *testing.T) {
	overrides, unknownNames := ParseEnvironment([]string{
		"HOME=/root", "WAYFERN_LISTEN=[::]:5000\r", "WAYFERN_LOG_LEVEL=debug", "WAYFERN_MAX_ENTRIES= 1_000 ", "WAYFERN_API=",
		"WAYFERN_PROVIDER_ADDRESSES=/dns/a/tcp/1, /dns/b/tcp/2,", "WAYFERN_ROLE=client", "WAYFERN_LISTNE=x",
	})
	if !slices.Equal(unknownNames, []string{"WAYFERN_LISTNE"}) {
		t.Errorf("unknown variables = %v", unknownNames)
	}
	// The file alone is invalid, so validation must follow the overrides.
	path := writeFile(t, "role = 'relay'\napi = '127.0.0.1:1'\nprovider_addresses = ['/dns/c/tcp/3']")
	expected := NewPeer(RoleClient)
	expected.Listen, expected.LogLevel, expected.MaxEntries = netip.MustParseAddrPort("[::]:5000"), slog.LevelDebug, 1000
	expected.API, expected.ProviderAddresses = "127.0.0.1:1", []string{"/dns/a/tcp/1", "/dns/b/tcp/2"}
	if settings, err := LoadPeer(path, overrides...); err != nil || !reflect.DeepEqual(settings, expected) {
		t.Errorf("LoadPeer = %+v, %v, expected %+v", settings, err, expected)
	}
}

func TestInvalidOverrideNamesItsSource(t *testing.T) {
	for _, entry := range []string{"WAYFERN_LISTEN=4100", "WAYFERN_MAX_ENTRIES=1e6", "WAYFERN_LOG_LEVEL=loud", "WAYFERN_LOG_FORMAT=xml"} {
		overrides, _ := ParseEnvironment([]string{entry})
		name, value, _ := strings.Cut(entry, "=")
		if _, err := LoadPeer(writeFile(t, "format_version = 1"), overrides...); err == nil || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), value) {
			t.Errorf("%s gave the error %v", entry, err)
		}
	}
}

func TestEverySettingIsDocumentedAndCanBeOverridden(t *testing.T) {
	manual, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range ListSettings() {
		if setting.Description == "" || !strings.Contains(string(manual), "`"+setting.Key+"`") {
			t.Errorf("key %s needs a comment tag and a row in docs/configuration.md", setting.Key)
		}
		var settings Peer
		if err := settings.ApplyOverrides([]Override{{Setting: setting, Value: "1"}}); err != nil && strings.Contains(err.Error(), "can be set only in") {
			t.Errorf("key %s: %v", setting.Key, err)
		}
	}
}

func FuzzOverride(f *testing.F) {
	for _, setting := range ListSettings() {
		f.Add(setting.Variable + "=" + setting.Default)
	}
	f.Fuzz(func(t *testing.T, entry string) {
		overrides, _ := ParseEnvironment([]string{entry})
		settings := NewPeer(RoleServer)
		if err := settings.ApplyOverrides(overrides); err != nil && !strings.HasPrefix(err.Error(), overrides[0].Source) {
			t.Errorf("the error %q does not name the variable", err)
		}
	})
}

func TestPeerFileErrorsNameTheirCause(t *testing.T) {
	for content, expected := range map[string]string{
		"role =\u00a0'server'": `"role =\u00a0'server'"`,
		"handoff_timeout = 30": `with a unit such as "30s"`,
	} {
		if _, err := LoadPeer(writeFile(t, content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave the error %v, expected %s", content, err, expected)
		}
	}
}
