package timetable

import (
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// Usage is what some machines did in a period. The times are in core seconds.
type Usage struct {
	// User, Kernel, Steal, DiskWait and Idle are as in history.HostUsage.
	User, Kernel, Steal, DiskWait, Idle float64
	// NodeCPU is the part of User and Kernel that the nodes took.
	NodeCPU float64
	// MachineSeconds is the period's length times the machines, and DiskBusy the part in which a disk worked.
	MachineSeconds, DiskBusy                           float64
	SentBytes, WrittenBytes, Flushes, DroppedDatagrams float64
}

// GetCoreSeconds returns the period's length times the cores.
func (u Usage) GetCoreSeconds() float64 { return u.User + u.Kernel + u.Steal + u.DiskWait + u.Idle }

// usageIndex has the usage samples of each machine, in order.
type usageIndex map[int][]*history.Event

func newUsageIndex(events []history.Event) usageIndex {
	index := usageIndex{}
	for i := range events {
		if usage := events[i].Usage; usage != nil && usage.Host != nil {
			index[usage.Machine] = append(index[usage.Machine], &events[i])
		}
	}
	return index
}

// sum takes usage to be even between two samples.
func (index usageIndex) sum(machines []int, span interval) (total Usage) {
	for _, machine := range machines {
		samples := index[machine]
		for i := 1; i < len(samples); i++ {
			period := interval{samples[i-1].Time, samples[i].Time}
			if overlap := span.getOverlap(period); overlap > 0 {
				total.MachineSeconds += overlap.Seconds()
				total.add(samples[i-1].Usage, samples[i].Usage, float64(overlap)/float64(period.end-period.start))
			}
		}
	}
	return total
}

func (u *Usage) add(before, after *history.Usage, share float64) {
	addTime := func(sum *float64, before, after time.Duration) { *sum += share * (after - before).Seconds() }
	addCount := func(sum *float64, before, after int64) { *sum += share * float64(after-before) }
	addTime(&u.User, before.Host.UserTime, after.Host.UserTime)
	addTime(&u.Kernel, before.Host.KernelTime, after.Host.KernelTime)
	addTime(&u.Steal, before.Host.StealTime, after.Host.StealTime)
	addTime(&u.DiskWait, before.Host.DiskWaitTime, after.Host.DiskWaitTime)
	addTime(&u.Idle, before.Host.IdleTime, after.Host.IdleTime)
	addTime(&u.NodeCPU, before.CPUTime, after.CPUTime)
	addTime(&u.DiskBusy, before.Host.DiskBusyTime, after.Host.DiskBusyTime)
	addCount(&u.SentBytes, before.SentBytes, after.SentBytes)
	addCount(&u.WrittenBytes, before.Host.DiskWrittenBytes, after.Host.DiskWrittenBytes)
	addCount(&u.Flushes, before.Host.DiskFlushCount, after.Host.DiskFlushCount)
	addCount(&u.DroppedDatagrams, before.Host.DroppedDatagramCount, after.Host.DroppedDatagramCount)
}
