// Command bulkfind compares the rate of single and bulk lookups on a running development
// network, through HTTP and through the Go API. It checks every answer.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/lab/driver"
)

// singleConcurrency keeps the cores busy on loopback.
const singleConcurrency = 128

var (
	networkFile = flag.String("network", "", "the network's `file`")
	providerURL = flag.String("provider", "", "API `URL` of a client that announces the ids, or nothing if an earlier run has")
	readerURL   = flag.String("reader", "", "API `URL` of a client that looks them up")
	storedCount = flag.Int("stored", 100_000, "number of provided ids")
	singleCount = flag.Int("single", 5000, "ids of each run of single lookups")
	bulkCount   = flag.Int("bulk", 20_000, "ids of each bulk lookup, at most -stored")
	repeatCount = flag.Int("repeats", 3, "alternating runs of each method")
)

// method looks up ids, and passes each outcome to check.
type method struct {
	name    string
	idCount int
	run     func(ctx context.Context, ids []string, check func(outcome string) error) error
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func newIDs(kind string, first, count int) []string {
	ids := make([]string, count)
	for index := range ids {
		ids[index] = driver.ComputeCID(fmt.Append(nil, kind, (first+index)%*storedCount))
	}
	return ids
}

func run(ctx context.Context) error {
	if *providerURL != "" {
		provider, err := httpapi.NewClient(*providerURL)
		if err == nil {
			_, err = provider.ProvideList(ctx, strings.NewReader(strings.Join(newIDs("found", 0, *storedCount), "\n")), time.Minute, func(httpapi.ProvideProgress) {})
		}
		if err != nil {
			return err
		}
	}
	client, err := httpapi.NewClient(*readerURL)
	if err != nil {
		return err
	}
	peer, err := wayfern.Start(wayfern.Config{NetworkFile: *networkFile})
	if err != nil {
		return err
	}
	defer peer.Close()
	if err := peer.WaitUntilReady(ctx); err != nil {
		return err
	}
	first := 0
	for _, expected := range []string{"found", "not_found"} {
		for range *repeatCount {
			for _, m := range newMethods(client, peer) {
				ids, startTime := newIDs(expected, first, m.idCount), time.Now()
				first += m.idCount
				if err := m.run(ctx, ids, func(outcome string) error {
					if outcome != expected {
						return fmt.Errorf("%s: the outcome is %s, expected %s", m.name, outcome, expected)
					}
					return nil
				}); err != nil {
					return err
				}
				fmt.Printf("%s: %s %.0f/s; ", m.name, expected, float64(len(ids))/time.Since(startTime).Seconds())
			}
			fmt.Println()
		}
	}
	return nil
}

func newSingleMethod(name string, find func(ctx context.Context, id string) (outcome string, err error)) method {
	return method{name, *singleCount, func(ctx context.Context, ids []string, check func(string) error) error {
		var workers errgroup.Group
		workers.SetLimit(singleConcurrency)
		for _, id := range ids {
			workers.Go(func() error {
				outcome, err := find(ctx, id)
				if err != nil {
					return err
				}
				return check(outcome)
			})
		}
		return workers.Wait()
	}}
}

func newMethods(client *httpapi.Client, peer *wayfern.Peer) []method {
	return []method{
		newSingleMethod("HTTP single", func(ctx context.Context, id string) (string, error) {
			response, err := client.Find(ctx, id, 0)
			return string(response.Outcome), err
		}),
		{"HTTP list", *bulkCount, func(ctx context.Context, ids []string, check func(string) error) error {
			return client.FindList(ctx, strings.NewReader(strings.Join(ids, "\n")), 0, func(response *httpapi.FindResponse) error { return check(string(response.Outcome)) })
		}},
		newSingleMethod("Go single", func(ctx context.Context, id string) (string, error) {
			result, err := peer.Find(ctx, cid.MustParse(id), nil)
			return string(result.Outcome), err
		}),
		{"Go stream", *bulkCount, func(ctx context.Context, ids []string, check func(string) error) error {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			err := peer.FindStream(ctx, func(yield func(cid.Cid, error) bool) {
				for _, id := range ids {
					if !yield(cid.Decode(id)) {
						return
					}
				}
			}, nil, func(result wayfern.StreamedResult) {
				if err := check(string(result.Outcome)); err != nil {
					cancel(err)
				}
			})
			if cause := context.Cause(ctx); cause != nil {
				return cause
			}
			return err
		}},
	}
}
