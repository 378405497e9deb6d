package main

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/lab/compare"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
)

// peerWorkerArgument makes the test binary run main.
const peerWorkerArgument = "kaddht-worker"

func TestMain(m *testing.M) {
	if fleet.ServeIfWorker(); slices.Contains(os.Args, peerWorkerArgument) {
		main()
		return
	}
	os.Exit(m.Run())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBothSystemsAnswerTheSameLookups(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../scenarios/lookup-small.json")
	requireNoError(t, err)
	executable, err := os.Executable()
	requireNoError(t, err)
	options := compare.Options{
		Fleet:             fleet.Options{ParentDirectory: t.TempDir(), ProcessCount: 2},
		PeerWorkerCommand: []string{executable, peerWorkerArgument}, OnProgress: func(line string) { t.Log(line) },
	}
	original, err := compare.RunWayfern(t.Context(), s, options)
	requireNoError(t, err)
	data, err := json.Marshal(original)
	requireNoError(t, err)
	recording := &compare.Recording{}
	requireNoError(t, json.Unmarshal(data, recording))
	peerRun, err := compare.RunPeer(t.Context(), recording, options)
	requireNoError(t, err)

	report := compare.NewReport(recording, &peerRun)
	t.Log(report)
	if !report.HasPassed() || report.PeerWrongAnswerCount > 0 {
		t.Error("got wrong answers or violations, expected none")
	}
	if report.Wayfern.MeanCoreCount <= 0 || report.Peer.MeanCoreCount <= 0 {
		t.Error("a system has no CPU time, expected some for both")
	}
	for _, name := range []string{"clients/first_provider", "clients/not_found", "gateways/first_provider", "warm-gateways/first_provider", "cold-clients/first_provider"} {
		index := slices.IndexFunc(report.Rows, func(row compare.Row) bool { return row.Name == name })
		if index < 0 {
			t.Fatalf("the report has no row %s", name)
		}
		row := report.Rows[index]
		// Link shaping applies to both: no provider arrives faster than the RTT within a region.
		const minRTTMilliseconds = 20
		for _, latency := range []compare.Latency{row.Wayfern, row.Peer} {
			if latency.Count != row.Floor.Count || 2*latency.FailedCount >= latency.Count || latency.P50 < minRTTMilliseconds {
				t.Errorf("%s has %d calls with p50 / p99 %v, expected %d with a finite p50 of at least %d ms", name, latency.Count, latency, row.Floor.Count, minRTTMilliseconds)
			}
		}
	}
}
