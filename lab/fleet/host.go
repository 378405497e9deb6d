package fleet

import (
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/wayfern/wayfern/lab/history"
)

// sectorSize is the unit of the kernel's disk statistics, whatever the device.
const sectorSize = 512

// readHostUsage returns nil on a system without the statistics of Linux.
func readHostUsage() *history.HostUsage {
	processes, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	statistics, err := processes.Stat()
	if err != nil {
		return nil
	}
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	cpu := statistics.CPUTotal
	usage := &history.HostUsage{
		UserTime: toDuration(cpu.User + cpu.Nice), KernelTime: toDuration(cpu.System + cpu.IRQ + cpu.SoftIRQ),
		StealTime: toDuration(cpu.Steal), DiskWaitTime: toDuration(cpu.Iowait), IdleTime: toDuration(cpu.Idle),
	}
	if self, err := processes.Self(); err == nil {
		if counters, err := self.Snmp(); err == nil && counters.Udp.RcvbufErrors != nil {
			usage.DroppedDatagramCount = int64(*counters.Udp.RcvbufErrors)
		}
	}
	addDiskUsage(usage)
	return usage
}

// addDiskUsage skips partitions, loop devices and the like, whose writes a disk counts again.
func addDiskUsage(usage *history.HostUsage) {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	disks, _ := devices.ProcDiskstats() // empty on failure
	for _, disk := range disks {
		if _, err := os.Stat(filepath.Join("/sys/block", disk.DeviceName, "device")); err == nil {
			usage.DiskBusyTime += time.Duration(disk.IOsTotalTicks) * time.Millisecond
			usage.DiskWrittenBytes += int64(disk.WriteSectors) * sectorSize
			usage.DiskFlushCount += int64(disk.FlushRequestsCompleted)
		}
	}
}
