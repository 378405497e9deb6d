package world

import "time"

// Machines describes each of the machines that the peers of a simulation share.
type Machines struct {
	CoreCount int
	// Speed divides all CPU times. The cores of docs/performance.md have 1.
	Speed float64
	// SlowShare of the machines, evenly spaced by index, have SlowFactor times that speed.
	SlowShare, SlowFactor float64
	// PacketTime is the CPU time to send a datagram, and also to receive one.
	PacketTime time.Duration
	// QueueLength bounds the received datagrams that wait on all sockets together, as
	// a tunnel does. Zero leaves only the bound of each socket.
	QueueLength int
	// BytesPerSecond limits the machine's link in each direction. Zero is no limit.
	BytesPerSecond float64
}

// GetMachine returns the model of the machine with index.
func (m Machines) GetMachine(index int) Machines {
	if int(float64(index+1)*m.SlowShare) > int(float64(index)*m.SlowShare) {
		m.Speed *= m.SlowFactor
	}
	return m
}
