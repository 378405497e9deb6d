package echo

import (
	"encoding/json"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func listenOnLoopback(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestOnlyListedMachinesGetReplies(t *testing.T) {
	socket, address := listenOnLoopback(t)
	listed, listedAddress := listenOnLoopback(t)
	unlisted, _ := listenOnLoopback(t)
	packet := []byte{kindRequest, 0, 0, 0, 0, 0, 0, 0, 7}
	for _, sender := range []*net.UDPConn{unlisted, listed} {
		if _, err := sender.WriteToUDPAddrPort(packet, address); err != nil {
			t.Fatal(err)
		}
	}
	config := Config{Addresses: []netip.AddrPort{address, listedAddress}, Start: time.Now(), Duration: 1, Timeout: time.Second, Rate: 1e-9, PacketSize: MinPacketSize}
	if _, err := Measure(t.Context(), socket, config); err != nil {
		t.Fatal(err)
	}
	for sender, expectsReply := range map[*net.UDPConn]bool{listed: true, unlisted: false} {
		_ = sender.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
		if _, err := sender.Read(packet); (err == nil) != expectsReply {
			t.Errorf("the read returned %v, expected a reply: %t", err, expectsReply)
		}
	}
}

func TestReplyCountsOnceAndOnlyFromItsTargetInTime(t *testing.T) {
	start := time.Now()
	m := &measurement{Config: Config{Addresses: make([]netip.AddrPort, 3), Start: start, Duration: time.Minute, Timeout: time.Second}}
	m.requests = []request{{target: 1, sentAt: start, isFirst: true}, {target: 1, sentAt: start}, {target: 2, sentAt: start.Add(IntervalLength)}}
	receiveReply := func(sequence byte, sender int, delay time.Duration) {
		m.handlePacket([]byte{kindReply, 0, 0, 0, 0, 0, 0, 0, sequence}, sender, start.Add(delay))
	}
	receiveReply(0, 1, 1234*time.Microsecond)
	receiveReply(0, 1, 5*time.Millisecond)
	receiveReply(1, 1, 2*time.Second)
	receiveReply(2, 1, IntervalLength)
	receiveReply(3, 1, 0)
	result := m.buildResult()
	result.Intervals = result.Intervals[:2]
	const expected = `{"index":0,"intervals":[{"first":{"lost":0,"round_trips_us":{"1200":1}},"later":{"lost":1}},{"first":{"lost":0},"later":{"lost":1}}],` +
		`"sent":[0,2,1],"lost":[0,1,1],"send_errors":0}`
	if text, _ := json.Marshal(result); string(text) != expected {
		t.Errorf("the result is\n%s, expected\n%s", text, expected)
	}
}

func TestReportOfAThousandMachines(t *testing.T) {
	const machineCount, deadIndex = 1000, 7
	var results []Result
	for index := range machineCount {
		result := Result{Index: index, SentCounts: make([]int, machineCount), LostCounts: make([]int, machineCount)}
		result.Intervals = []Interval{{First: Sample{LostCount: 3, RoundTrips: map[int64]int{2000: 95, 900_000: 2}}, Later: Sample{RoundTrips: map[int64]int{1500: 1}}}}
		result.SentCounts[(index+1)%machineCount] = 98
		result.SentCounts[deadIndex], result.LostCounts[deadIndex] = 3, 3
		if index != deadIndex {
			results = append(results, result)
		}
	}
	report, err := NewReport(results)
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(report.String()), " ")
	for _, expected := range []string{"all first 99900 3.000% 2 900 900", "all later 999 0.000% 1.5 1.5 1.5", "1 have no result [7]", "Silent pairs: 999 of the 1997", "p99, ms 7 100.000% 999"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%v", expected, report)
		}
	}
	if _, err := NewReport(append(results, results[0])); err == nil {
		t.Error("a repeated index was accepted")
	}
}

func FuzzReport(f *testing.F) {
	f.Add(`[{"index":1,"intervals":[{"first":{"lost":3,"round_trips_us":{"1200":1}}}],"sent":[4,0],"lost":[3,0]}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var results []Result
		if json.Unmarshal([]byte(text), &results) != nil {
			return
		}
		if report, err := NewReport(results); err == nil && !strings.Contains(report.String(), "Silent pairs") {
			t.Errorf("the report is %q", report)
		}
	})
}
