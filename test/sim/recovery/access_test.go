package recovery_test

import (
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// A Reconcile lists records and can fence the server.
func TestClientCannotReconcile(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	n.Store(n.OldClient, 1)
	server := n.GetServers()[0]
	for _, request := range []*wire.Reconcile{
		{NeedsRecords: true, Parts: []wire.Part{{IsListed: true}}},
		{NeedsSource: true},
		{NeedsSource: true, Credential: server.Peer.GetHolder(simtest.OldVersion).Member.GetView()},
	} {
		request.Context, request.Keys = wire.Context{Keyspace: simtest.OldVersion}, keyspace.FullSet()
		reply, err := n.SendRequest(n.OldClient, server, request)
		if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
			t.Errorf("request %+v: expected FailureForbidden, got %+v and error %v", request, reply, err)
		}
	}
}
