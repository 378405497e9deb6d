package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// useTightLifetime leaves less than announce.DefaultTimeout between a renewal and the expiry before it.
var useTightLifetime = useLifetime(16*time.Second, 7*time.Second)

// interceptRequests has servers pass a request to their peer unless intercept reports true.
func interceptRequests(servers []*simulation.Node, intercept func(caller host.Caller, request wire.Message, send func(wire.Message)) bool) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if !intercept(caller, request, send) {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

func isWrite(request wire.Message) bool {
	switch request.(type) {
	case *wire.Store, *wire.Extend:
		return true
	}
	return false
}

func TestFailingRegionStallsNoRenewalInAnother(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]*wire.Failure{"silent": nil, "busy": wire.NewFailure(wire.FailureBusy, "injected failure")} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 100, 0, useTightLifetime)
			contents := n.store(n.oldClient, 40)
			region := n.getServers()[0].Peer.GetHolder(oldVersion).Member.GetView().Prefix
			failing := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return !region.Contains(server.Key.ID().Position()) })
			interceptRequests(failing, func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
				if isWrite(request) && failure != nil {
					send(failure)
				}
				return isWrite(request)
			})
			contents = slices.DeleteFunc(contents, func(content []byte) bool { return region.Contains(simulation.GetScheme(oldVersion).Locate(content)) })
			if len(contents) == 0 {
				t.Fatalf("region %s has every id", region)
			}
			n.expectFindableFor(3*n.Config.RecordLifetime, contents)
		})
	}
}

func TestWriteEndsWhenItsLeaseExpires(t *testing.T) {
	n := newNetwork(t, 8, 0, useTightLifetime)
	n.refuseWrites()
	n.AfterFunc(n.Config.RecordLifetime+10*time.Second, n.acceptWrites)
	startTime, contents := n.Elapsed(), n.newContents(1)
	results := simulation.Await(n.Cluster, func(done func([]announce.Result)) {
		n.oldClient.Peer.Provide(contents, 10*time.Minute, func(results []announce.Result, _ error) { done(results) })
	})
	if elapsed := n.Elapsed() - startTime; results[0].IsStored || elapsed > n.Config.RecordLifetime+2*n.Config.RequestTimeout {
		t.Fatalf("the call ended after %v with %+v, expected UNCONFIRMED at the expiry of its lease", elapsed, results[0])
	}
	n.Run(15 * time.Second)
	n.expectFound(contents, n.oldClient)
}

// storeWithoutSavedConversion returns a stored id of the old client, which restarts with a
// backup of its catalog from before that id's conversion.
func (n *network) storeWithoutSavedConversion() [][]byte {
	backup := n.oldClient.Disk.Catalog
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if _, isConversion := request.(*wire.Convert); isConversion && backup == n.oldClient.Disk.Catalog {
			backup = backup.Clone()
		}
		return false
	})
	contents := n.store(n.oldClient, 1)
	n.oldClient.Crash()
	n.oldClient.Disk.Catalog = backup
	n.oldClient.Start()
	return contents
}

func TestFailingConversionStallsNoRenewalOfConvertedIDs(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []time.Duration{20 * time.Second, 4 * time.Minute} {
		t.Run(lifetime.String(), func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLifetime(lifetime, lifetime*9/20))
			n.moveToNewOnly()
			n.Run(2 * time.Second) // the client learns the policy
			converted := n.storeAndAwaitRenewal(n.oldClient, 5)
			unconverted := n.storeWithoutSavedConversion()
			interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
				_, isConversion := request.(*wire.Convert)
				return isConversion
			})
			expiry := n.getFindableExpiry(unconverted[0])
			n.expectFindableFor(2*lifetime, converted)
			if n.getFindableExpiry(unconverted[0]).After(n.Now()) {
				t.Fatal("the unconverted id was renewed, expected its conversion to fail")
			}
			if status := n.oldClient.Peer.GetStatus().Provider; !status.IsAtRisk || status.EarliestExpiry.After(expiry) {
				t.Errorf("the status is %+v, but an id lapsed at %v", status, expiry)
			}
			n.acceptWrites()
			n.Run(20 * time.Second)
			n.expectFindableFor(lifetime, slices.Concat(converted, unconverted))
		})
	}
}
