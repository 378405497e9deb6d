package transport

import (
	"fmt"
	"testing"
)

// BenchmarkPage sends a page of about 500 records, as a bulk announce does.
func BenchmarkPage(b *testing.B) {
	const pageSize = 60_000
	for _, isFirstContact := range []bool{true, false} {
		b.Run(fmt.Sprintf("first=%t", isFirstContact), func(b *testing.B) {
			client, _ := openBenchmarkPeer(b, 0)
			server, to := openBenchmarkPeer(b, 0)
			server.SetHandler(func(request Request) { _ = request.Reply(nil) })
			payload := newPayload(pageSize, 0)
			b.SetBytes(pageSize)
			for b.Loop() {
				if isFirstContact {
					_ = client.Close()
					client, _ = openBenchmarkPeer(b, 0)
				}
				if result := <-startCall(client, to, payload, CallOptions{Authenticated: true}); result.err != nil {
					b.Fatal(result.err)
				}
			}
		})
	}
}
