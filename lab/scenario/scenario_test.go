package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

const servers = `{"name": "s", "role": "server", "count": 20}`

// newFile returns a scenario with members, and with defaults for the required keys that members lacks.
func newFile(members string) []byte {
	for _, required := range []string{`"cohorts": [` + servers + `]`, `"duration": "1m"`, `"name": "test"`} {
		if key, _, _ := strings.Cut(required, ":"); !strings.HasPrefix(members, key) {
			members += ",\n" + required
		}
	}
	return []byte("{" + members + "}")
}

func listFiles(t testing.TB) []string {
	paths, err := filepath.Glob("../scenarios/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenario files, error %v", len(paths), err)
	}
	return paths
}

func TestScenarioFilesAreValidAndRoundTrip(t *testing.T) {
	for _, path := range listFiles(t) {
		loaded, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		data, _ := loaded.Encode()
		if parsed, err := Parse(data); err != nil || !reflect.DeepEqual(parsed, loaded) {
			t.Errorf("%s changes when encoded and parsed, error %v", path, err)
		}
	}
}

func TestByteOrderMarkAndCRLFAreAccepted(t *testing.T) {
	data := newFile(`"seed": 7`)
	expected, _ := Parse(data)
	if parsed, err := Parse([]byte("\ufeff" + strings.ReplaceAll(string(data), "\n", "\r\n"))); err != nil || !reflect.DeepEqual(parsed, expected) {
		t.Errorf("got %+v and error %v, expected %+v", parsed, err, expected)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	event := func(members string) string { return `"timeline": [{"at": "1s", ` + members + `}]` }
	for _, c := range [][2]string{
		{`"sead": 1`, `unknown key "sead"`},
		{`"machines": {"speed": -1}`, `machines.speed is -1`},
		{`"Seed": 1`, `unknown key "Seed"`},
		{`"seed": 1, "seed": 2`, `repeated key "seed"`},
		{`"network": {"loss": null}`, `network.loss is null`},
		{`"seed": -1`, `seed: got number -1`},
		{"\"seed\": 1,\n,", `line 2: invalid JSON`},
		{`"duration": 60`, `duration: got 60, expected a string with a unit`},
		{`"duration": "0s"`, `duration is 0s`},
		{`"parameters": {"lease": "1s"}`, `unknown key "lease"`},
		{`"parameters": {"dwell": true}`, `parameters.dwell: got true`},
		{`"parameters": {"renew_interval": "5s"}`, `renew_interval (5s) must be less than membership_lease`},
		{`"start_phase": "prefer-new"`, `0 of 20 servers start upgraded`},
		{`"cohorts": []`, `cohorts has no server`},
		{`"cohorts": [` + servers + `,` + servers + `]`, `cohorts[1].name "s" is repeated`},
		{`"cohorts": [{"name": "s", "role": "server", "count": 1, "churn": {"rate": 1}}]`, `unknown key "cohorts[0].churn.rate"`},
		{`"cohorts": [{"name": "s", "role": "server", "count": 1, "churn": {"rate_per_hour": 1, "return": {"lost": 1}}}]`, `return has the key "lost"`},
		{`"cohorts": [{"name": "s", "role": "server", "count": 1, "max_clock_offset": "2s"}]`, `cohorts[0].max_clock_offset is 2s`},
		{`"cohorts": [{"name": "s", "role": "server", "count": 1, "regions": ["mars"]}]`, `regions has "mars"`},
		{`"network": {"loss": 5}`, `network.loss is 5`},
		{`"network": {"regions": [{"name": "a", "weight": 1, "rtt_ms": [1, 2]}, {"name": "b", "weight": 1, "rtt_ms": [3, 1]}]}`, `expected a symmetric matrix`},
		{`"records": [{"name": "r", "count": 1, "providers": 21}]`, `records[0].providers is 21`},
		{`"records": [{"name": "r", "count": 1, "planted_holders": 3, "then": "stop"}]`, `then does not apply to a planted group`},
		{`"lookups": [{"rate": 1}]`, `records is empty`},
		{`"lookups": [{"rate": 1, "absent_share": 1, "cold": true, "cohort": "s"}]`, `cold needs the name of a cohort of clients`},
		{event(`"action": "explode"`), `timeline[0].action is "explode"`},
		{event(`"action": "crash"`), `timeline[0].select is missing`},
		{event(`"action": "hold", "duration": "1s"`), `duration does not apply to the action hold`},
		{event(`"action": "pause", "select": [{}], "duration": "1m"`), `timeline[0].duration is 1m0s`},
		{event(`"action": "crash", "select": [{}], "duration": "1s", "return": "stale"`), `snapshot_age must be set`},
		{event(`"action": "mute", "select": [{"role": "coordinator"}]`), `select[0].role is "coordinator"`},
		{event(`"action": "partition", "sides": [[{"closest_to": "r", "count": 3}]]`), `timeline[0].sides[0][0].closest_to is "r"`},
		{`"targets": [{"metric": "found", "min_share": 99.9}]`, `targets[0].min_share is 99.9`},
	} {
		if _, err := Parse(newFile(c[0])); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%s: got error %v, expected one with %s", c[0], err, c[1])
		}
	}
}

func TestParameterKeysAreThoseOfTheNetworkFile(t *testing.T) {
	network := newPlaceholderNetwork(config.NewProductionParameters())
	network.ReannounceInterval = time.Hour // the file omits the default
	path := filepath.Join(t.TempDir(), "network.toml")
	if err := config.SaveNetwork(path, network); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for key := range getParameterTargets(&network.Parameters) {
		if !strings.Contains(string(text), "\n"+key+" = ") {
			t.Errorf("the network file has no key %q", key)
		}
	}
}

func TestReannounceIntervalFollowsTheLifetime(t *testing.T) {
	s, _ := Parse(newFile(`"defaults": "production", "parameters": {"record_lifetime": "48m"}`))
	if p, err := s.GetParameters(); err != nil || p.ReannounceInterval != 22*time.Minute || p.MembershipLease != 10*time.Second {
		t.Errorf("got %+v and error %v", p, err)
	}
}

func TestCurveInterpolatesAndSteps(t *testing.T) {
	curve := Curve{{10, 0.2}, {20, 0.4}, {20, 0.9}, {30, 0.5}}
	for elapsed, expected := range map[time.Duration]float64{0: 0.2, 15: 0.3, 20: 0.9, 25: 0.7, 99: 0.5} {
		if share := curve.GetShare(elapsed); math.Abs(share-expected) > 1e-9 {
			t.Errorf("the share at %d is %g, expected %g", elapsed, share, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, path := range listFiles(f) {
		data, _ := os.ReadFile(path)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		encoded, _ := s.Encode()
		if _, err := Parse(encoded); err != nil {
			t.Errorf("a valid scenario is invalid once encoded: %v", err)
		}
	})
}
