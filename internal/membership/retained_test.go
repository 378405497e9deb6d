package membership

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
)

func TestRegainedKeysAreWritableOnlyOnceSaved(t *testing.T) {
	m, retained := newJoiner(), keyspace.Prefix{}.Child(0).Set()
	var finishSave func()
	m.saver = store.NewSaver(func(_, done func()) { finishSave = done }, memory.NewState(), func() []byte { return nil })
	m.SetRetainedKeys(retained)
	m.setView(m.GetView())
	if !m.GetRetainedKeys().IsEmpty() || m.NewSnapshot().GetWritableKeys() != keyspace.FullSet().Subtract(retained) {
		t.Error("before the save, expected no retained keys, and all but the regained ones to be writable")
	}
	if finishSave(); m.NewSnapshot().GetWritableKeys() != keyspace.FullSet() {
		t.Error("after the save, expected all keys to be writable")
	}
}
