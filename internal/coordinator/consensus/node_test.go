package consensus

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
)

type unrestorableMachine struct{ Machine }

func (unrestorableMachine) Restore([]byte) error { return errors.New("unknown snapshot format") }

// countingStorage is an empty Storage that counts its checkpoints.
type countingStorage struct {
	Storage
	replaceCount int
}

func (*countingStorage) Load() ([][]byte, error) { return nil, nil }

func (s *countingStorage) Replace([]byte) error {
	s.replaceCount++
	return nil
}

func TestNodeThatCannotRestoreItsSnapshotStaysStopped(t *testing.T) {
	world, storage := virtual.NewNetwork(1), &countingStorage{}
	_, err := New(Config{
		Host: world.AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0)), Count: 1, ElectionTimeout: time.Second,
		Storage: storage, Machine: unrestorableMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	if world.Run(time.Second); err == nil || storage.replaceCount > 0 {
		t.Errorf("New returned the error %v, and the node then wrote %d checkpoints", err, storage.replaceCount)
	}
}
