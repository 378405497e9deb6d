// Command wayfern-kaddht is a fleet worker that runs go-libp2p-kad-dht nodes
// for wayfern-lab compare. It is a module of its own, so that Wayfern does not
// depend on libp2p.
package main

import (
	"fmt"
	"net"
	"os"
	"slices"

	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/wayfern/wayfern/lab/fleet/worker"
)

func main() {
	// The nodes stand for public peers, and fullrt ignores private addresses.
	manet.Private4 = slices.DeleteFunc(manet.Private4, func(network *net.IPNet) bool { return network.IP.IsLoopback() })
	// quic-go warns once that it cannot inspect the buffers of a wrapped socket.
	err := os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	if err == nil {
		err = worker.Serve(newService(), os.Stdin, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "wayfern-kaddht:", err)
		os.Exit(1)
	}
}
