// Command boxo makes one Delegated Routing V1 request with boxo's client.
//
// Its arguments are: URL (providers|peers) CID FILTER_ADDRS FILTER_PROTOCOLS.
// It prints one line for each record: the peer id and the addresses.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

func main() {
	if len(os.Args) != 6 {
		log.Fatal("usage: boxo URL (providers|peers) CID FILTER_ADDRS FILTER_PROTOCOLS")
	}
	if err := run(os.Args[1], os.Args[2], cid.MustParse(os.Args[3]), os.Args[4], os.Args[5]); err != nil {
		log.Fatal(err)
	}
}

func run(url, endpoint string, id cid.Cid, addressFilter, protocolFilter string) error {
	// Local filtering would hide a server that ignores the filters.
	options := []client.Option{client.WithDisabledLocalFiltering(true)}
	if addressFilter != "" {
		options = append(options, client.WithAddrFilter(strings.Split(addressFilter, ",")))
	}
	if protocolFilter != "" {
		options = append(options, client.WithProtocolFilter(strings.Split(protocolFilter, ",")))
	}
	router, err := client.New(url, options...)
	if err != nil {
		return err
	}
	if endpoint == "peers" {
		return printRecords(router.FindPeers(context.Background(), peer.ID(id.Hash())))
	}
	return printRecords(router.FindProviders(context.Background(), id))
}

func printRecords[T types.Record](results iter.ResultIter[T], err error) error {
	if err != nil {
		return err
	}
	defer results.Close()
	for results.Next() {
		result := results.Val()
		if result.Err != nil {
			return result.Err
		}
		record, isPeer := any(result.Val).(*types.PeerRecord)
		if !isPeer {
			return fmt.Errorf("the schema is %q, expected %q", result.Val.GetSchema(), types.SchemaPeer)
		}
		fields := []string{record.ID.String()}
		for _, address := range record.Addrs {
			fields = append(fields, address.String())
		}
		fmt.Println(strings.Join(fields, " "))
	}
	return nil
}
