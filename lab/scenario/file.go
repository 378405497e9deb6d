package scenario

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// documentName stands for the empty path in an error.
const documentName = "the scenario"

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse decodes and validates a scenario. data is UTF-8, or has a byte order mark.
func Parse(data []byte) (*Scenario, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	var document json.RawMessage
	if err := json.Unmarshal(data, &document); err != nil {
		if syntax, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			err = fmt.Errorf("line %d: invalid JSON: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	s := &Scenario{}
	if err := decodeStrictly("", document, reflect.ValueOf(s).Elem()); err != nil {
		return nil, err
	}
	return s, s.Validate()
}

// Encode returns the scenario as a file.
func (s *Scenario) Encode() ([]byte, error) { return json.MarshalIndent(s, "", "  ") }

// decodeStrictly decodes valid JSON into target. Unlike package json, it names
// the full path of every defect, and rejects repeated keys and keys in another case.
func decodeStrictly(path string, data json.RawMessage, target reflect.Value) error {
	switch kind := target.Kind(); {
	case string(data) == "null":
		return fmt.Errorf("%s is null, expected a value, or no key for the default", cmp.Or(path, documentName))
	case string(data) == worldwideName && target.Type() == reflect.TypeFor[[]Region]():
		return decodeStrictly(path, json.RawMessage(worldwideRegions), target)
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decodeStrictly(path, data, target.Elem())
	case (kind == reflect.Struct || kind == reflect.Map) && data[0] == '{':
		return decodeObject(path, data, target)
	case kind == reflect.Slice && data[0] == '[' && target.Type() != reflect.TypeFor[json.RawMessage]():
		var elements []json.RawMessage
		defects := []error{json.Unmarshal(data, &elements)}
		target.Set(reflect.MakeSlice(target.Type(), len(elements), len(elements)))
		for i, element := range elements {
			defects = append(defects, decodeStrictly(fmt.Sprintf("%s[%d]", path, i), element, target.Index(i)))
		}
		return errors.Join(defects...)
	}
	return describeDecodeError(path, json.Unmarshal(data, target.Addr().Interface()))
}

func decodeObject(path string, data json.RawMessage, target reflect.Value) error {
	decoder, isSeen := json.NewDecoder(bytes.NewReader(data)), map[string]bool{}
	_, err := decoder.Token()
	defects := []error{err}
	for decoder.More() {
		var value json.RawMessage
		token, err := decoder.Token()
		if err = errors.Join(err, decoder.Decode(&value)); err != nil {
			return err
		}
		key := fmt.Sprint(token)
		keyPath := strings.TrimPrefix(path+"."+key, ".")
		if isSeen[key] {
			defects = append(defects, fmt.Errorf("repeated key %q", keyPath))
		}
		isSeen[key] = true
		defects = append(defects, decodeMember(keyPath, key, value, target))
	}
	return errors.Join(defects...)
}

func decodeMember(path, key string, data json.RawMessage, target reflect.Value) error {
	if target.Kind() == reflect.Map {
		if target.IsNil() {
			target.Set(reflect.MakeMap(target.Type()))
		}
		element := reflect.New(target.Type().Elem()).Elem()
		err := decodeStrictly(path, data, element)
		target.SetMapIndex(reflect.ValueOf(key).Convert(target.Type().Key()), element)
		return err
	}
	var keys []string
	for field, value := range target.Fields() {
		if keys = append(keys, getKey(field)); getKey(field) == key {
			return decodeStrictly(path, data, value)
		}
	}
	return fmt.Errorf("unknown key %q, expected one of %s", path, strings.Join(keys, ", "))
}

func getKey(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return key
}

// describeDecodeError names the JSON type that path must have.
func describeDecodeError(path string, err error) error {
	mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err)
	if !isMismatch {
		return err
	}
	expected := "an integer in range"
	switch kind := mismatch.Type.Kind(); {
	case mismatch.Type == reflect.TypeFor[Duration]():
		expected = `a string with a unit, such as "250ms", "10s" or "2h"`
	case mismatch.Type == reflect.TypeFor[[]Region]():
		expected = "an array or " + worldwideName
	case kind == reflect.Struct || kind == reflect.Map:
		expected = "an object"
	case kind == reflect.Slice:
		expected = "an array"
	case kind == reflect.String:
		expected = "a string"
	case kind == reflect.Bool:
		expected = "true or false"
	case kind == reflect.Float64:
		expected = "a number"
	}
	return fmt.Errorf("%s: got %s, expected %s", cmp.Or(path, documentName), mismatch.Value, expected)
}
