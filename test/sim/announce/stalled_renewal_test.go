package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// useTightLifetime leaves less than announce.DefaultTimeout between a renewal and the expiry before it.
var useTightLifetime = simtest.UseLifetime(16*time.Second, 7*time.Second)

func TestFailingRegionStallsNoRenewalInAnother(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]*wire.Failure{"silent": nil, "busy": wire.NewFailure(wire.FailureBusy, "injected failure")} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 100, 0, useTightLifetime)
			contents := n.Store(n.OldClient, 40)
			region := n.GetServers()[0].Peer.GetHolder(simtest.OldVersion).Member.GetView().Prefix
			failing := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return !region.Contains(server.Key.ID().Position()) })
			simtest.InterceptRequests(failing, func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
				if simtest.IsWrite(request) && failure != nil {
					send(failure)
				}
				return simtest.IsWrite(request)
			})
			contents = slices.DeleteFunc(contents, func(content []byte) bool {
				return region.Contains(simulation.GetScheme(simtest.OldVersion).Locate(content))
			})
			if len(contents) == 0 {
				t.Fatalf("region %s has every id", region)
			}
			n.ExpectFindableFor(3*n.Config.RecordLifetime, contents)
		})
	}
}

func TestWriteEndsWhenItsLeaseExpires(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, useTightLifetime)
	n.RefuseWrites()
	n.AfterFunc(n.Config.RecordLifetime+10*time.Second, n.AcceptWrites)
	startTime, contents := n.Elapsed(), n.NewContents(1)
	results := simulation.Await(n.Cluster, func(done func([]announce.Result)) {
		n.OldClient.Peer.Provide(contents, 10*time.Minute, func(results []announce.Result, _ error) { done(results) })
	})
	if elapsed := n.Elapsed() - startTime; results[0].IsStored || elapsed > n.Config.RecordLifetime+2*n.Config.RequestTimeout {
		t.Fatalf("the call ended after %v with %+v, expected UNCONFIRMED at the expiry of its lease", elapsed, results[0])
	}
	n.Run(15 * time.Second)
	n.ExpectFound(contents, n.OldClient)
}

func TestFailingConversionStallsNoRenewalOfConvertedIDs(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []time.Duration{20 * time.Second, 4 * time.Minute} {
		t.Run(lifetime.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(lifetime, lifetime*9/20))
			n.MoveToNewOnly()
			n.Run(2 * time.Second) // the client learns the policy
			converted := n.StoreAndAwaitRenewal(n.OldClient, 5)
			unconverted := n.StoreWithoutSavedConversion()
			simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
				_, isConversion := request.(*wire.Convert)
				return isConversion
			})
			expiry := n.GetFindableExpiry(unconverted[0])
			n.ExpectFindableFor(2*lifetime, converted)
			if n.GetFindableExpiry(unconverted[0]).After(n.Now()) {
				t.Fatal("the unconverted id was renewed, expected its conversion to fail")
			}
			if status := n.OldClient.Peer.GetStatus().Provider; !status.IsAtRisk || status.EarliestExpiry.After(expiry) {
				t.Errorf("the status is %+v, but an id lapsed at %v", status, expiry)
			}
			n.AcceptWrites()
			n.Run(20 * time.Second)
			n.ExpectFindableFor(lifetime, slices.Concat(converted, unconverted))
		})
	}
}
