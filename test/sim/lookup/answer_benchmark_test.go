package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// BenchmarkAnswer is a server's work for a read of 8 keys, from the decoded request
// to the encoded reply, with the store in memory.
func BenchmarkAnswer(b *testing.B) {
	const prefixLength, keyCount = 8, 8 << 8
	parameters := config.NewDevelopmentParameters(time.Hour)
	parameters.StartHeld = true
	c := simulation.NewCluster(1, parameters, 1)
	for range parameters.GetQuorums().GetMinMemberCount() {
		c.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	c.WaitUntil(time.Minute, c.IsReady)
	server, contents := c.Peers[0], make([][]byte, keyCount)
	for index := range contents {
		contents[index] = simulation.NewContent(index)
	}
	if _, err := server.Provide(contents...); err != nil {
		b.Fatal(err)
	}
	c.Run(time.Second)
	for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
		for _, needsDigests := range []bool{false, true} {
			b.Run(fmt.Sprintf("keyspace=%d/digests=%t", version, needsDigests), func(b *testing.B) {
				size, scheme := 0, simulation.GetScheme(version)
				for index := 0; b.Loop(); index++ {
					query := server.Peer.Router.NewQuery(version, keyspace.Position{})
					query.Prefix = keyspace.NewPrefix(scheme.Locate(contents[index%keyCount]), prefixLength)
					query.Read = &wire.Read{ReaderVersion: simtest.NewVersion, NeedsDigests: needsDigests}
					message := simulation.Await(c, func(done func(wire.Message)) { server.Peer.HandleRequest(host.Caller{}, query, done) })
					if reply, isReply := message.(*wire.QueryReply); !isReply || len(reply.Groups)+len(reply.Digests) == 0 {
						b.Fatalf("got %+v, expected a reply with the key", message)
					}
					size += len(wire.Encode(message))
				}
				b.ReportMetric(float64(size)/float64(b.N), "B/reply")
			})
		}
	}
}
