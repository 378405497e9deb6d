package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

// The values of Scenario.Defaults.
const (
	DefaultsDevelopment = "development"
	DefaultsProduction  = "production"
)

// developmentLifetime is the default record lifetime of a development network.
const developmentLifetime = 10 * time.Minute

// Parameters maps the keys of the network file's parameters table to JSON values.
type Parameters map[string]json.RawMessage

// Set stores a Duration, a number or a bool.
func (p Parameters) Set(key string, value any) {
	p[key], _ = json.Marshal(value) // these types always encode
}

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// getParameterTargets returns a pointer to each field of parameters, by its key.
func getParameterTargets(parameters *config.Parameters) map[string]any {
	targets := map[string]any{}
	for field, value := range reflect.ValueOf(parameters).Elem().Fields() {
		target := value.Addr().Interface()
		if duration, isDuration := target.(*time.Duration); isDuration {
			target = (*Duration)(duration)
		}
		targets[strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))] = target
	}
	return targets
}

// GetParameters returns the validated protocol parameters.
func (s *Scenario) GetParameters() (config.Parameters, error) {
	parameters := config.NewDevelopmentParameters(developmentLifetime)
	if s.Defaults == DefaultsProduction {
		parameters = config.NewProductionParameters()
	}
	var defects []error
	targets := getParameterTargets(&parameters)
	for _, key := range slices.Sorted(maps.Keys(s.Parameters)) {
		if targets[key] == nil {
			defects = append(defects, fmt.Errorf("parameters: unknown key %q, expected one of %q", key, slices.Sorted(maps.Keys(targets))))
		} else if err := json.Unmarshal(s.Parameters[key], targets[key]); err != nil {
			defects = append(defects, describeDecodeError("parameters."+key, err))
		}
	}
	if len(defects) > 0 {
		return parameters, errors.Join(defects...)
	}
	if s.Parameters["reannounce_interval"] == nil {
		parameters.ReannounceInterval = config.NewDevelopmentParameters(parameters.RecordLifetime).ReannounceInterval
	}
	if err := newPlaceholderNetwork(parameters).Validate(); err != nil {
		return parameters, fmt.Errorf("parameters: %w", err)
	}
	return parameters, nil
}

// newPlaceholderNetwork returns a network that is valid if parameters is. It never runs.
func newPlaceholderNetwork(parameters config.Parameters) *config.Network {
	coordinator := identity.Endpoint{Address: netip.MustParseAddrPort("127.0.0.1:1")}
	return &config.Network{ID: identity.NetworkID{1}, Coordinators: identity.Committee{coordinator}, Parameters: parameters}
}
