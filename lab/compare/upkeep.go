package compare

import (
	"cmp"
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
)

// clientsPerServer is that of production.
const clientsPerServer = 10

// sumRepairBytes adds the calls with which servers compare and copy records.
func sumRepairBytes(calls callstats.Totals) float64 {
	return float64(calls.Sum(wire.PurposeRepair, wire.PurposeCatchUp, wire.PurposeHandoff).GetByteCount())
}

// measureWindowWithTraffic also returns the bytes that nodes send and receive in the window.
func (d *driver) measureWindowWithTraffic(ctx context.Context, duration time.Duration, nodes []*fleet.Node) (window usage, byteCount float64, err error) {
	byteCount, err = d.measureTraffic(nodes, func() (err error) {
		window, err = d.measureWindow(ctx, duration)
		return err
	})
	return window, byteCount, err
}

// runUpkeep measures the traffic that involves no client while the readers make
// lookups, and the traffic of the cohort, which makes none. CPU time cannot be
// divided like that, so it is measured first, without lookups.
func (d *driver) runUpkeep(ctx context.Context, stage scenario.Stage) (Figures, error) {
	idleClients, serverCount := d.cohorts[stage.Cohort], float64(len(d.servers))
	var allClients []*fleet.Node
	for _, nodes := range d.cohorts {
		allClients = append(allClients, nodes...)
	}
	idle, clientBytesWhileIdle, err := d.measureWindowWithTraffic(ctx, stage.Duration.Get(), allClients)
	if err != nil {
		return nil, err
	}
	lookups := d.startStream(ctx, d.cohorts[stage.Readers], stage.Rate, d.catalog.stored, absentShare)
	var busy usage
	var clientBytes float64
	idleClientBytes, err := d.measureTraffic(idleClients, func() (err error) {
		busy, clientBytes, err = d.measureWindowWithTraffic(ctx, stage.Duration.Get(), allClients)
		return err
	})
	if err = cmp.Or(err, lookups.stop()); err != nil {
		return nil, err
	}
	d.reportProgress("%s: calls by request and purpose: %+v", stage.Name, busy.calls)
	repairBytes, idleClientRate := sumRepairBytes(busy.calls), idleClientBytes/busy.seconds/float64(len(idleClients))
	upkeepRate := (busy.bytes - clientBytes - repairBytes) / busy.seconds / serverCount
	lookupCount := float64(len(lookups.samples))
	return Figures{
		{"lookup_rate_of_a_server", lookupCount / busy.seconds / serverCount}, {"busy_cores", busy.getCoreCount()},
		{"bytes_per_lookup", (busy.bytes - idle.getByteRate()*busy.seconds) / lookupCount}, {"cpu_ms_per_lookup", 1000 * (busy.cpuSeconds - idle.getCoreCount()*busy.seconds) / lookupCount},
		{"upkeep_bytes_per_server_second", upkeepRate}, {"repair_bytes_per_server_second", repairBytes / busy.seconds / serverCount},
		{"idle_bytes_per_client_second", idleClientRate}, {"upkeep_with_10_clients_bytes_per_server_second", upkeepRate + clientsPerServer*idleClientRate},
		{"idle_bytes_per_server_second", (idle.bytes - clientBytesWhileIdle) / idle.seconds / serverCount}, {"idle_cpu_ms_per_server_second", 1000 * idle.getCoreCount() / serverCount},
	}, nil
}
