package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// formatVersion is the version of both TOML files.
const formatVersion = 1

// goFieldPattern matches the decoder's name for a Go field, which users never see.
var goFieldPattern = regexp.MustCompile(`struct field .* of type \*?(\S+)$`)

// duration gives its target a text form like "1m30s". It is a struct because
// the decoder would take a bare integer as nanoseconds.
type duration struct{ target *time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d duration) MarshalText() ([]byte, error) {
	text := d.target.String()
	return []byte(strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(text)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf(`duration %q must be a string with a unit up to hours, such as "250ms", "10s" or "48h"`, text)
	}
	if d.target == nil {
		d.target = new(time.Duration)
	}
	*d.target = parsed
	return nil
}

// Duration is a time.Duration with a text form. The decoder takes a bare integer
// as nanoseconds, which validation must reject.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return duration{(*time.Duration)(&d)}.MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	return (&duration{(*time.Duration)(d)}).UnmarshalText(text)
}

// decodeFile decodes the TOML file at path over the defaults in document. emptyRemedy ends the error for an empty file.
func decodeFile(path string, document any, emptyRemedy string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(data) == 0 {
		return fmt.Errorf("%s is empty, as after a loss of power; %s", path, emptyRemedy)
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// The version is checked first, since a later format has unknown keys.
	header := struct {
		FormatVersion int `toml:"format_version"`
	}{formatVersion}
	if err := toml.Unmarshal(data, &header); err != nil {
		return describeDecodeError(path, data, err)
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("%s: format_version is %d, but this software reads only version %d", path, header.FormatVersion, formatVersion)
	}
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(document); err != nil {
		return describeDecodeError(path, data, err)
	}
	return nil
}

// describeDecodeError adds the path, line and key to an error of the decoder.
func describeDecodeError(path string, data []byte, err error) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		var defects []error
		for _, defect := range unknown.Errors {
			line, _ := defect.Position()
			defects = append(defects, fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(defect.Key(), ".")))
		}
		return errors.Join(defects...)
	}
	defect, hasPosition := errors.AsType[*toml.DecodeError](err)
	if !hasPosition {
		return fmt.Errorf("%s: %w", path, err)
	}
	line, _ := defect.Position()
	message := strings.TrimPrefix(defect.Error(), "toml: ")
	message = goFieldPattern.ReplaceAllString(message, "a value of type $1")
	// The decoder names only the first byte of a character such as a no-break space.
	if lines := strings.Split(string(data), "\n"); line >= 1 && line <= len(lines) && strings.ContainsFunc(lines[line-1], func(r rune) bool { return r > '~' }) {
		message += fmt.Sprintf("; the line has characters outside ASCII: %+.100q", strings.TrimRight(lines[line-1], "\r"))
	}
	if key := defect.Key(); len(key) > 0 {
		message = strings.Join(key, ".") + ": " + message
	}
	return fmt.Errorf("%s:%d: %s", path, line, message)
}

// saveFile replaces the file at path with the encoding of value.
func saveFile[T any](path string, encode func(T) ([]byte, error), value T) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, data, 0o644); err != nil { //nolint:gosec // neither file holds a secret
		return err
	}
	return syncFile(path)
}
