package fleet

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// broadcast runs a method on all workers, and passes each result to merge, one
// at a time. The caller holds retirementMutex.
func broadcast[R any](f *Fleet, method string, argument any, merge func(R)) error {
	f.mutex.Lock()
	processes := slices.Collect(maps.Values(f.processes))
	f.mutex.Unlock()
	results, errs := make([]R, len(processes)), make([]error, len(processes))
	var group sync.WaitGroup
	for index, p := range processes {
		group.Go(func() { results[index], errs[index] = call[R](p, method, argument) })
	}
	group.Wait()
	for _, result := range results {
		merge(result)
	}
	return errors.Join(errs...)
}

func (f *Fleet) notifyWorkers(method string, argument any) error {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	return broadcast(f, method, argument, func(worker.None) {})
}

// SetLinks returns once links applies to all nodes.
func (f *Fleet) SetLinks(links *world.Links) error {
	return f.notifyWorkers("SetLinks", f.recordLinks(links))
}

// recordLinks gives links the next sequence number, and keeps it for later workers.
func (f *Fleet) recordLinks(links *world.Links) worker.LinksUpdate {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.links = worker.LinksUpdate{Sequence: f.links.Sequence + 1, Links: *links}
	return f.links
}

// Plant follows world.World.Plant.
func (f *Fleet) Plant(planting world.Planting) error {
	return f.notifyWorkers("Plant", planting.SignClaims(f.Network.ID))
}

// GetCopies follows world.World.GetCopies.
func (f *Fleet) GetCopies(queries []world.CopyQuery) ([][]world.Copy, error) {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	copies := make([][]world.Copy, len(queries))
	err := broadcast(f, "GetCopies", queries, func(found [][]world.Copy) {
		for index := range found {
			copies[index] = append(copies[index], found[index]...)
		}
	})
	return copies, err
}

// DrainProbes follows world.World.DrainProbes.
func (f *Fleet) DrainProbes() (report world.ProbeReport, err error) {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	f.mutex.Lock()
	report, f.retired.report = f.retired.report, report
	f.mutex.Unlock()
	err = broadcast(f, "DrainProbe", worker.None{}, report.Merge)
	return report, err
}

// GetCost follows world.World.GetCost.
func (f *Fleet) GetCost() (world.Cost, error) {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	total := f.retired.cost
	err := broadcast(f, "GetCost", worker.None{}, func(cost world.Cost) { addCost(&total, cost) })
	total.Host = readHostUsage()
	return total, err
}

func addCost(total *world.Cost, cost world.Cost) {
	total.PacketCount += cost.PacketCount
	total.ByteCount += cost.ByteCount
	total.CPUTime += cost.CPUTime
	total.AddShares(cost.UsageShares)
	total.ResidentBytes += cost.ResidentBytes
	total.Calls = total.Calls.Add(cost.Calls)
}
