package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
)

func newHeader(seed uint64, uncertainty Time) Event {
	return Event{Header: &Header{FormatVersion: FormatVersion, Seed: seed, RecorderUncertainty: uncertainty}}
}

func newStop(at Time, peer Peer) Event { return Event{Time: at, PeerStop: &PeerStop{Peer: peer}} }

func createWriter(t *testing.T, name string, events ...Event) (*Writer, string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	writer, err := CreateFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		writer.Record(event)
	}
	return writer, path
}

func writeFile(t *testing.T, name string, events ...Event) string {
	t.Helper()
	writer, path := createWriter(t, name, events...)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestConcurrentEventsRoundTrip(t *testing.T) {
	for _, name := range []string{"history.jsonl", "history.jsonl.gz"} {
		writer, path := createWriter(t, name, newHeader(1, 0))
		memory := &MemoryRecorder{}
		memory.Record(newHeader(1, 0))
		var group sync.WaitGroup
		for i := range 500 {
			group.Go(func() {
				event := Event{Time: Time(i + 1), Lookup: &Lookup{Version: V2, Content: Content(i), Outcome: Found,
					Providers: []ProviderRecord{{Provider: UnknownPeer, Expiry: 9, Addresses: []string{"a"}}}}}
				writer.Record(event)
				memory.Record(event)
			})
		}
		group.Wait()
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		events, err := ReadFile(path)
		if err != nil || !reflect.DeepEqual(SortByTime(events), SortByTime(memory.Events())) {
			t.Errorf("%s: %d events differ from those recorded, error %v", name, len(events), err)
		}
	}
}

func TestUnclosedFileYieldsFlushedEventsAndAnError(t *testing.T) {
	writer, path := createWriter(t, "history.gz", newHeader(1, 0), newStop(1, 1))
	defer writer.Close()
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	if events, err := ReadFile(path); len(events) != 2 || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %d events and error %v, expected 2 and unexpected EOF", len(events), err)
	}
}

func TestReadFileRejectsInvalidInput(t *testing.T) {
	for name, text := range map[string]string{
		"empty file":    "",
		"no header":     `{"t":1,"peer_stop":{"peer":1}}`,
		"newer format":  `{"t":0,"header":{"format_version":2}}`,
		"unknown event": `{"t":0,"header":{"format_version":1}} {"t":1,"other":{}}`,
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFile(path); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestMergeFilesOrdersByTime(t *testing.T) {
	first := writeFile(t, "a.gz", newHeader(1, 2), newStop(5, 1), newStop(3, 2), newStop(5, 3))
	second := writeFile(t, "b.jsonl", newHeader(1, 7), newStop(4, 4))
	expected := []Event{newHeader(1, 7), newStop(3, 2), newStop(4, 4), newStop(5, 1), newStop(5, 3)}
	if merged, err := MergeFiles(first, second); err != nil || !reflect.DeepEqual(merged, expected) {
		t.Errorf("got %v and error %v, expected %v", merged, err, expected)
	}
	if _, err := MergeFiles(first, writeFile(t, "c.jsonl", newHeader(2, 2))); err == nil {
		t.Error("expected an error for files with different seeds")
	}
}

func FuzzDecodeEvents(f *testing.F) {
	f.Add([]byte(`{"t":0,"header":{"format_version":1}}` + "\n" + `{"t":1,"peer_stop":{"peer":1}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var events []Event
		err := decodeEvents(bytes.NewReader(data), func(event Event) bool {
			events = append(events, event)
			return true
		})
		if err == nil && (len(events) == 0 || events[0].Header == nil) {
			t.Error("accepted a history without a header")
		}
	})
}
