package scenario

import (
	"encoding/json"
	"reflect"
	"time"
)

// Duration is a time.Duration whose JSON form is a string such as "1m30s".
type Duration time.Duration

// Get returns the time.Duration.
func (d Duration) Get() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return d.Get().String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalJSON fails with a *json.UnmarshalTypeError, to which the decoder adds the key.
func (d *Duration) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) == nil {
		if parsed, err := time.ParseDuration(text); err == nil {
			*d = Duration(parsed)
			return nil
		}
	}
	return &json.UnmarshalTypeError{Value: string(data), Type: reflect.TypeFor[Duration]()}
}
