package simulation_test

import (
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// A Reconcile lists records and can fence the server.
func TestClientCannotReconcile(t *testing.T) {
	n := newNetwork(t, 8, 0)
	n.store(n.oldClient, 1)
	server := n.getServers()[0]
	for _, request := range []*wire.Reconcile{
		{NeedsRecords: true, Parts: []wire.Part{{IsListed: true}}},
		{NeedsSource: true},
		{NeedsSource: true, Credential: server.Peer.GetHolder(oldVersion).Member.GetView()},
	} {
		request.Context, request.Keys = wire.Context{Keyspace: oldVersion}, keyspace.FullSet()
		reply, err := n.sendRequest(n.oldClient, server, request)
		if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
			t.Errorf("request %+v: expected FailureForbidden, got %+v and error %v", request, reply, err)
		}
	}
}
