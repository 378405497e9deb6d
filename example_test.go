package wayfern_test

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern"
)

// One client announces a CID, and another finds it.
func Example() {
	// "wayfern devnet up" starts such a network, and writes its network.toml.
	networkFile, stopNetwork := startNetwork()
	defer stopNetwork()
	ctx, listen := context.Background(), netip.MustParseAddrPort("127.0.0.1:0")

	provider, err := wayfern.Start(wayfern.Config{
		NetworkFile:       networkFile,
		Listen:            listen,
		ProviderAddresses: []multiaddr.Multiaddr{multiaddr.StringCast("/dns/files.example.com/tcp/443/https")},
	})
	if err != nil {
		panic(err)
	}
	defer provider.Close()
	results, err := provider.Provide(ctx, cid.MustParse("QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR"))
	if err != nil {
		panic(err)
	}
	fmt.Println("stored:", results[0].IsStored)

	reader, err := wayfern.Start(wayfern.Config{NetworkFile: networkFile, Listen: listen})
	if err != nil {
		panic(err)
	}
	defer reader.Close()
	for _, text := range []string{
		"bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi", // the same content as a CIDv1
		"bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku",
	} {
		result, err := reader.Find(ctx, cid.MustParse(text), &wayfern.FindOptions{
			OnProvider: func(found wayfern.Provider) { fmt.Println("fetch from", found.Addresses) },
		})
		if err != nil {
			panic(err)
		}
		fmt.Println("outcome:", result.Outcome)
	}
	// Output:
	// stored: true
	// fetch from [/dns/files.example.com/tcp/443/https]
	// outcome: found
	// outcome: not_found
}
