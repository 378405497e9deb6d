package e2e

import (
	"cmp"
	"crypto/rand"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
)

var (
	smallProviderCount = flag.Int("small-providers", 500, "providers of BenchmarkSmallWrites")
	smallRequestRate   = flag.Int("small-request-rate", 50, "writes a second that each server of BenchmarkSmallWrites gets")
)

const (
	// smallRequestSize is the mean copies of a Store in peak-faults.json.
	smallRequestSize = 29
	// readPrefixLength matches about 10 of a store's keys.
	readPrefixLength = 15
	// maxAttemptCount repeats a request that a busy server has refused.
	maxAttemptCount = 20
)

// BenchmarkSmallWrites gives 20 servers on one disk the requests that each gets in peak-faults.json at full size: every
// provider is new to them and sends 29 copies, at a rate that lets few requests share a sync. Each store already has
// 300,000 entries of 2,000 providers. It reports the CPU time of the servers alone, less their idle rate, for each request.
func BenchmarkSmallWrites(b *testing.B) {
	for b.Loop() {
		network := startAnnounceNetwork(b, storetest.Server{EntryCount: 300_000, SmallProviderCount: 2000})
		file, err := config.LoadNetwork(filepath.Join(network.Directory, config.NetworkFileName))
		storetest.RequireNoError(b, err)
		servers, providers := getServers(b, network), make([]*smallProvider, *smallProviderCount)
		for i := range providers {
			providers[i] = newSmallProvider(b, file)
		}
		schemes := []record.Scheme{v1.Scheme{}, v2.Scheme{}}
		contexts := map[keyspace.Version]wire.Context{}
		for _, scheme := range schemes {
			reply, err := callServer[*wire.QueryReply](b, providers[0].loop, servers[0], &wire.Query{Context: wire.Context{Keyspace: scheme.Version()}, NeedsView: true})
			storetest.RequireNoError(b, err)
			contexts[scheme.Version()] = wire.Context{
				Keyspace: scheme.Version(), ViewEpoch: reply.Context.ViewEpoch, PolicySequence: reply.Context.PolicySequence, Update: wire.Update{Sequence: reply.Context.Update.Sequence},
			}
		}
		_, idleRate := waitUntilIdle(b, network)
		measureStage := func(stage string, rate int, send func(*smallProvider, smallTarget) error) {
			b.Log("stage", stage)
			before, startTime := getUsage(b, servers), time.Now()
			var group sync.WaitGroup
			for i := range len(providers) * len(schemes) {
				time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / time.Duration(rate))))
				provider, scheme := providers[i/len(schemes)], schemes[i%len(schemes)]
				for _, server := range servers {
					group.Go(func() {
						if err := send(provider, smallTarget{b, server, scheme, contexts[scheme.Version()]}); err != nil {
							b.Errorf("%s on %s: %v", stage, server.Name, err)
						}
					})
				}
			}
			group.Wait()
			cpuSeconds := getUsage(b, servers).cpuSeconds - before.cpuSeconds - idleRate.cpuSeconds*time.Since(startTime).Seconds()
			b.ReportMetric(cpuSeconds*1e6/float64(len(providers)*len(schemes)*len(servers)), stage+"-µs")
		}
		measureStage("intent-and-store", *smallRequestRate, (*smallProvider).write)
		measureStage("extend", 2**smallRequestRate, (*smallProvider).extend)
		measureStage("read-present", 4**smallRequestRate, (*smallProvider).readPresent)
		measureStage("read-absent", 4**smallRequestRate, (*smallProvider).readAbsent)
		reportMemory(b, servers, "VmHWM", "peak-RSS-MB")
		_, err = network.RunDevnet(b.Context(), "down")
		storetest.RequireNoError(b, err)
		storetest.RequireNoError(b, os.RemoveAll(network.Directory))
	}
}

// smallProvider has signed its claims and leases before the measurement.
type smallProvider struct {
	loop    *eventloop.Loop
	records map[keyspace.Version][]record.Record
	renewal *record.Lease
}

// smallTarget is one keyspace of a server.
type smallTarget struct {
	b       *testing.B
	server  devnet.Peer
	scheme  record.Scheme
	context wire.Context
}

func newSmallProvider(b *testing.B, network *config.Network) *smallProvider {
	key := identity.GenerateKey()
	loop, err := eventloop.Open(eventloop.Config{Key: key, Network: network.ID, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	storetest.RequireNoError(b, err)
	b.Cleanup(func() { _ = loop.Close() }) // nothing is left to flush
	newLease := func(lifetime time.Duration) *record.Lease {
		lease := storetest.NewLease(key.ID(), 1, smallRequestSize, time.Now().Add(lifetime).UnixMilli())
		lease.Sign(network.ID, key)
		return lease
	}
	p, lease := &smallProvider{loop: loop, records: map[keyspace.Version][]record.Record{}, renewal: newLease(network.RecordLifetime)}, newLease(network.RecordLifetime/2)
	for serial := uint64(1); serial <= smallRequestSize; serial++ {
		multihash := append([]byte{0x12, 0x20}, make([]byte, 32)...)
		_, _ = rand.Read(multihash[2:]) // never fails
		claim := record.NewClaim(network.ID, key, serial, multihash)
		for _, scheme := range []record.Scheme{v1.Scheme{}, v2.Scheme{}} {
			added := record.NewRecord(scheme, network.ID, multihash, claim, lease)
			added.Deadline = network.GetIntentExpiry(time.Now())
			p.records[scheme.Version()] = append(p.records[scheme.Version()], added)
		}
	}
	for _, records := range p.records {
		slices.SortFunc(records, record.CompareRecords)
	}
	return p
}

func callServer[Reply wire.Message](b *testing.B, loop *eventloop.Loop, server devnet.Peer, request wire.Message) (reply Reply, err error) {
	for attempt := range maxAttemptCount {
		time.Sleep(time.Duration(attempt) * 100 * time.Millisecond)
		callErr, awaitErr := eventloop.Await(b.Context(), loop, func(done func(error)) func() {
			return loop.Call(identity.Endpoint{ID: server.PeerID, Address: server.Address}, request, host.CallOptions{Timeout: 10 * time.Second, RetransmissionDelay: wire.GetGroupDelay(request)}, func(message wire.Message, err error) {
				reply, _ = message.(Reply)
				done(err)
			})
		})
		if err = cmp.Or(awaitErr, callErr); err == nil {
			break
		}
	}
	return reply, err
}

func (p *smallProvider) write(to smallTarget) error {
	records := p.records[to.scheme.Version()]
	intent := &wire.Intent{Context: to.context, Expiry: records[0].Deadline}
	for i := range records {
		intent.Fingerprints = append(intent.Fingerprints, keyfilter.NewFingerprint(records[i].Position))
	}
	if _, err := callServer[*wire.IntentReply](to.b, p.loop, to.server, intent); err != nil {
		return err
	}
	reply, err := callServer[*wire.StoreReply](to.b, p.loop, to.server, &wire.Store{Context: to.context, Batch: record.NewBatch(records)})
	if err == nil && (!reply.Receipt.IsAcknowledged || len(reply.ShortIndexes) > 0) {
		err = fmt.Errorf("the reply is %+v, expected an acknowledgement of all records", reply)
	}
	return err
}

func (p *smallProvider) extend(to smallTarget) error {
	reply, err := callServer[*wire.ExtendReply](to.b, p.loop, to.server, &wire.Extend{Context: to.context, Leases: []*record.Lease{p.renewal}})
	if err != nil {
		return err
	}
	count := 0
	for _, cell := range reply.Cells {
		count += cell.Count
	}
	if count != smallRequestSize {
		return fmt.Errorf("the reply counts %d entries, expected %d", count, smallRequestSize)
	}
	return nil
}

func (p *smallProvider) readPresent(to smallTarget) error {
	prefix := keyspace.NewPrefix(p.records[to.scheme.Version()][0].Position, readPrefixLength)
	reply, err := callServer[*wire.QueryReply](to.b, p.loop, to.server, &wire.Query{Context: to.context, Prefix: prefix, Read: &wire.Read{ReaderVersion: newVersion}})
	if err == nil && len(reply.Groups) == 0 {
		err = fmt.Errorf("the reply for %s has no page", prefix)
	}
	return err
}

func (p *smallProvider) readAbsent(to smallTarget) error {
	prefix := keyspace.NewPrefix(p.records[to.scheme.Version()][0].Position.FlipBit(0), readPrefixLength)
	_, err := callServer[*wire.QueryReply](to.b, p.loop, to.server, &wire.Query{Context: to.context, Prefix: prefix, Read: &wire.Read{ReaderVersion: newVersion, NeedsDigests: true, OmitsHashes: true}})
	return err
}
