package config

import (
	"encoding"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
)

// maxTextLength bounds a key, a value or an endpoint in a revision.
const maxTextLength = 512

// pacingKeys are the parameters in which peers may differ without harm. Each peer
// takes them from its own file until an operator sets them for the network.
var pacingKeys = []string{
	"reannounce_interval", "repair_interval", "refresh_interval", "probe_interval", "request_timeout",
	"max_peer_request_rate", "max_subnet_request_rate",
}

// Parameter is one key of the [parameters] table, with its value as text.
type Parameter struct{ Key, Value string }

// Code implements codec.Value.
func (p *Parameter) Code(c *codec.Codec) {
	c.String(&p.Key, maxTextLength)
	c.String(&p.Value, maxTextLength)
}

func (p Parameter) String() string { return p.Key + "=" + p.Value }

// ParseParameter parses "KEY=VALUE", and gives the value the form of ListParameters.
func ParseParameter(text string) (Parameter, error) {
	key, value, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator || len(text) > maxTextLength {
		return Parameter{}, fmt.Errorf("%.80q must have the form KEY=VALUE, such as record_lifetime=24h", text)
	}
	parsed := Parameter{strings.TrimSpace(key), strings.Trim(value, " \t\"'")}
	var scratch Network
	if err := scratch.setParameter(parsed); err != nil {
		return parsed, err
	}
	parameters := scratch.ListParameters()
	return parameters[slices.IndexFunc(parameters, func(p Parameter) bool { return p.Key == parsed.Key })], nil
}

// listFields yields the key of each parameter and a value that refers to it in n.
func (n *Network) listFields() iter.Seq2[string, reflect.Value] {
	table := newNetworkFile(n).Parameters
	table.ReannounceInterval = &duration{&n.ReannounceInterval}
	return func(yield func(string, reflect.Value) bool) {
		for field, value := range reflect.ValueOf(table).Fields() {
			if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); !yield(key, value.Elem()) {
				return
			}
		}
	}
}

// ListParameters returns every parameter, in the order of the file.
func (n *Network) ListParameters() (parameters []Parameter) {
	for key, value := range n.listFields() {
		text := fmt.Sprint(value.Interface())
		if marshaler, hasTextForm := value.Interface().(encoding.TextMarshaler); hasTextForm {
			encoded, _ := marshaler.MarshalText() // no parameter's fails
			text = string(encoded)
		}
		parameters = append(parameters, Parameter{key, text})
	}
	return parameters
}

// unknownKeyError is a parameter that only a later release may have.
type unknownKeyError string

func (key unknownKeyError) Error() string {
	return fmt.Sprintf(`unknown parameter %q, expected a key under [parameters] in the output of "network show"`, string(key))
}

func (n *Network) setParameter(parameter Parameter) error {
	for key, value := range n.listFields() {
		if key != parameter.Key {
			continue
		}
		if err := parseValue(value, parameter.Value); err != nil {
			return fmt.Errorf("%s is %q: %w", key, parameter.Value, err)
		}
		return nil
	}
	return unknownKeyError(parameter.Key)
}

func containsKey(parameters []Parameter, key string) bool {
	return slices.ContainsFunc(parameters, func(p Parameter) bool { return p.Key == key })
}
