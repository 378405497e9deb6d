package libp2prouting_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"net/netip"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/libp2prouting"
)

// A libp2p host announces content under its own identity and addresses.
func Example() {
	// With a libp2p host, these are host.Peerstore().PrivKey(host.ID()) and host.Addrs.
	hostKey, _, _ := crypto.GenerateEd25519Key(rand.Reader)
	getAddresses := func() []multiaddr.Multiaddr {
		return []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/udp/4001/quic-v1")}
	}

	key, err := libp2prouting.ConvertKey(hostKey)
	if err != nil {
		panic(err)
	}
	// networkFile is the network.toml of a running network, such as "wayfern devnet up" starts.
	peer, err := wayfern.Start(wayfern.Config{NetworkFile: networkFile, PrivateKey: key, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		panic(err)
	}
	defer peer.Close()
	var router routing.ContentRouting = libp2prouting.New(peer, libp2prouting.Config{
		GetAddresses:  getAddresses,
		OnLookupError: func(_ cid.Cid, err error) { log.Println("lookup failed:", err) },
	})

	ctx, id := context.Background(), cid.MustParse("QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR")
	if err := router.Provide(ctx, id, true); err != nil {
		panic(err)
	}
	for provider := range router.FindProvidersAsync(ctx, id, 10) {
		fmt.Println(provider.ID.MatchesPrivateKey(hostKey), provider.Addrs)
	}
	// Output: true [/ip4/127.0.0.1/udp/4001/quic-v1]
}

func ExampleRouter_ProvideMany() {
	peer, err := wayfern.Start(wayfern.Config{NetworkFile: networkFile, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		panic(err)
	}
	defer peer.Close()
	keys := make([]multihash.Multihash, 1000)
	for i := range keys {
		keys[i], _ = multihash.Sum(fmt.Append(nil, "block ", i), multihash.SHA2_256, -1)
	}
	ctx := context.Background()
	fmt.Println("error:", libp2prouting.New(peer, libp2prouting.Config{}).ProvideMany(ctx, keys))

	// Unlike FindProvidersAsync, the native API says which of the four outcomes it was.
	result, err := peer.Find(ctx, cid.NewCidV1(cid.Raw, keys[99]), nil)
	fmt.Println(result.Outcome, err)
	// Output:
	// error: <nil>
	// found <nil>
}
