package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// BenchmarkLookupContacts calls 20 servers at once, as a lookup does. With -cpu 1, its
// time is the CPU time of both ends.
func BenchmarkLookupContacts(b *testing.B) {
	const serverCount = 20
	for _, name := range []string{"session", "prekey", "handshake", "authenticated-handshake"} {
		b.Run(name, func(b *testing.B) {
			client, _ := openBenchmarkPeer(b, 0)
			var endpoints [serverCount]identity.Endpoint
			var options [serverCount]CallOptions
			var batch SendBatch
			for index := range serverCount {
				var server *Transport
				server, endpoints[index] = openBenchmarkPeer(b, 0)
				options[index] = CallOptions{Timeout: 3 * time.Second, ExpectedReplySize: 150, Authenticated: name == "authenticated-handshake", Replayable: true}
				if name == "prekey" {
					options[index].Prekey = server.GetPrekey()
				}
			}
			payload := newPayload(20, 150)
			b.ReportAllocs()
			for b.Loop() {
				if name != "session" {
					purgeSessions(client)
					purgePrekeySessions(client)
					client.client.contacts, client.client.verified = ContactCounter{}, verifiedPrekeys{}
				}
				var calls sync.WaitGroup
				calls.Add(serverCount)
				for index, to := range endpoints {
					options[index].Batch = &batch
					if _, err := client.Call(to, payload, options[index], func(_ []byte, err error) {
						if calls.Done(); err != nil {
							b.Error(err)
						}
					}); err != nil {
						b.Fatal(err)
					}
				}
				batch.Flush()
				calls.Wait()
			}
			statistics, contactCount := client.GetStatistics(), float64(b.N*serverCount)
			b.ReportMetric(float64(b.Elapsed().Microseconds())/contactCount, "µs/contact")
			b.ReportMetric(float64(statistics.SentBytes+statistics.ReceivedBytes)/contactCount, "wire-B/contact")
		})
	}
}
