package simtest

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// GetFilterEntry returns what the disk of server has for content.
func GetFilterEntry(server *simulation.Node, version keyspace.Version, content []byte) keyfilter.Entry {
	return server.Disk.Stores[version].GetFilter().Get(keyfilter.NewFingerprint(simulation.GetScheme(version).Locate(content)))
}

// PlantDeadline gives the key of content a deadline on all running servers, as an earlier record of that key would.
func (n *Network) PlantDeadline(version keyspace.Version, content []byte) {
	n.T.Helper()
	position := simulation.GetScheme(version).Locate(content)
	for _, server := range n.GetClosest(version, position) {
		entry := keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(position), Deadline: n.Config.GetIntentExpiry(n.Now())}
		if err := server.Disk.Stores[version].GetFilter().Merge([]keyfilter.Entry{entry}); err != nil {
			n.T.Fatal(err)
		}
	}
}

// DropIntents makes servers leave every Intent unanswered until AcceptWrites.
func DropIntents(servers ...*simulation.Node) {
	InterceptRequests(servers, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isIntent := request.(*wire.Intent)
		return isIntent
	})
}

// DenyIntents makes servers answer every Intent without an acknowledgement until AcceptWrites.
func DenyIntents(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Host.SetHandler(RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
				if answer, isAnswer := reply.(*wire.IntentReply); isAnswer {
					answer.Receipt = wire.Receipt{}
				}
				send(reply)
			})
		}))
	}
}

// ExpectFilterEntries expects a holder of content, and that a majority of its replicas keep an entry until the deadline of each.
func (n *Network) ExpectFilterEntries(version keyspace.Version, content []byte) {
	n.T.Helper()
	holders, replicas := n.GetHolders(version, content), n.GetReplicas(version, content)
	if len(holders) == 0 {
		n.T.Fatalf("the record has no holder at %v", n.Elapsed())
	}
	for _, holder := range holders {
		deadline, entryCount := GetFilterEntry(holder, version, content).Deadline, 0
		for _, replica := range replicas {
			if GetFilterEntry(replica, version, content).Expiry >= deadline {
				entryCount++
			}
		}
		if deadline <= n.Now().UnixMilli() || entryCount <= len(replicas)/2 {
			n.T.Fatalf("at %d, %s has the deadline %d, which %d of %d replicas cover; expected a future one and a majority", n.Now().UnixMilli(), holder.Name, deadline, entryCount, len(replicas))
		}
	}
}
