package config

import (
	"cmp"
	"encoding"
	"fmt"
	"net"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// VariablePrefix starts the name of every environment variable of Wayfern.
const VariablePrefix = "WAYFERN_"

// Setting describes one key of config.toml. It is derived from a field of Peer
// and its tags, so a new field has a flag and a variable without further code.
type Setting struct {
	Key, Flag, Variable string
	Description         string
	// Default is in the syntax of an Override.
	Default string
	// Kind is reflect.Bool for a switch and reflect.Slice for a list.
	Kind       reflect.Kind
	fieldIndex []int
}

// ListSettings returns the keys of config.toml.
func ListSettings() (settings []Setting) {
	defaults := reflect.ValueOf(NewPeer(RoleServer))
	for _, field := range reflect.VisibleFields(defaults.Type()) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if key == "" || key == "-" {
			continue
		}
		setting := Setting{
			Key: key, Flag: field.Tag.Get("flag"), Variable: VariablePrefix + strings.ToUpper(key),
			Description: field.Tag.Get("comment"), Kind: field.Type.Kind(), fieldIndex: field.Index,
		}
		if setting.Flag == "" {
			setting.Flag = strings.ReplaceAll(key, "_", "-")
		}
		if value := defaults.FieldByIndex(field.Index); !value.IsZero() {
			setting.Default = fmt.Sprint(value.Interface())
		}
		settings = append(settings, setting)
	}
	return settings
}

// Override replaces the value that a key has in config.toml.
type Override struct {
	Setting Setting
	// Source names the flag or the variable in error messages.
	Source string
	// Value separates the elements of a list with commas.
	Value string
}

// ParseEnvironment returns the overrides among environment, which is in the form
// of os.Environ, and the names of the other variables that have VariablePrefix.
// An empty variable counts as unset.
func ParseEnvironment(environment []string) (overrides []Override, unknownNames []string) {
	settings := ListSettings()
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		if !strings.HasPrefix(name, VariablePrefix) || strings.TrimSpace(value) == "" {
			continue
		}
		if index := slices.IndexFunc(settings, func(setting Setting) bool { return setting.Variable == name }); index >= 0 {
			overrides = append(overrides, Override{Setting: settings[index], Source: name, Value: value})
		} else {
			unknownNames = append(unknownNames, name)
		}
	}
	return overrides, unknownNames
}

// ApplyOverrides applies overrides in order, so the last one of a key wins. It
// does not validate the result.
func (p *Peer) ApplyOverrides(overrides []Override) error {
	for _, override := range overrides {
		text := override.Value
		if override.Setting.Key == "api" {
			text = convertURLToAddress(text)
		}
		if err := parseValue(reflect.ValueOf(p).Elem().FieldByIndex(override.Setting.fieldIndex), text); err != nil {
			return fmt.Errorf("%s is %q: %w", override.Source, override.Value, err)
		}
	}
	return nil
}

// convertURLToAddress lets one value of WAYFERN_API serve the process and the
// commands that call it. It returns anything but "http://HOST:PORT" unchanged.
func convertURLToAddress(text string) string {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Scheme != "http" || strings.Trim(parsed.Path, "/") != "" || parsed.Hostname() == "" {
		return text
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80"))
}

func parseValue(target reflect.Value, text string) error {
	text = strings.TrimSpace(text)
	if unmarshaler, hasTextForm := target.Addr().Interface().(encoding.TextUnmarshaler); hasTextForm {
		return unmarshaler.UnmarshalText([]byte(text))
	}
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		isSet, err := strconv.ParseBool(text)
		if err != nil {
			return fmt.Errorf("expected %t or %t", true, false)
		}
		target.SetBool(isSet)
	case target.CanInt():
		number, err := strconv.ParseInt(strings.ReplaceAll(text, "_", ""), 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("expected an integer of at most %d bits", target.Type().Bits())
		}
		target.SetInt(number)
	case target.CanFloat():
		number, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("expected a number such as %g", 0.95)
		}
		target.SetFloat(number)
	case target.Kind() == reflect.Slice:
		return parseList(target, text)
	default:
		return fmt.Errorf("a value of type %s can be set only in %s", target.Type(), PeerFileName)
	}
	return nil
}

func parseList(target reflect.Value, text string) error {
	target.SetZero()
	for elementText := range strings.SplitSeq(text, ",") {
		if strings.TrimSpace(elementText) == "" {
			continue
		}
		element := reflect.New(target.Type().Elem()).Elem()
		if err := parseValue(element, elementText); err != nil {
			return err
		}
		target.Set(reflect.Append(target, element))
	}
	return nil
}
