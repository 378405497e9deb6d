package main

import (
	"os"
	"testing"

	"github.com/wayfern/wayfern/lab/compare"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
)

const stagedScenario = `{
  "name": "stages", "duration": "5m", "coordinators": 1, "start_phase": "prefer-new", "parameters": {"dwell": "1s"},
  "cohorts": [
    {"name": "servers", "role": "server", "count": 12, "upgraded": [{"at": "0s", "share": 1}]},
    {"name": "provider", "role": "client", "count": 2, "upgraded": [{"at": "0s", "share": 1}]}
  ],
  "stages": [
    {"name": "first_announce", "action": "announce", "cohort": "provider", "ids": 1000, "wave_size": 2, "peer_providers": 1},
    {"name": "reannounce", "action": "renew", "cohort": "provider", "changed_share": 0.01, "wave_size": 2, "peer_providers": 1}
  ]
}`

func TestBothSystemsAnnounceAndRenewTheSameIDs(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(stagedScenario))
	requireNoError(t, err)
	executable, err := os.Executable()
	requireNoError(t, err)
	options := compare.Options{
		Fleet:             fleet.Options{ParentDirectory: t.TempDir(), ProcessCount: 1},
		PeerWorkerCommand: []string{executable, peerWorkerArgument}, OnProgress: func(line string) { t.Log(line) },
	}
	recording, err := compare.RunWayfern(t.Context(), s, options)
	requireNoError(t, err)
	peerRun, err := compare.RunPeer(t.Context(), recording, options)
	requireNoError(t, err)
	report := compare.NewReport(recording, &peerRun)
	if !report.HasPassed() || !(report.FirstAnnounceSpeedup > 0) {
		t.Errorf("got the report\n%v\nexpected no wrong answer, no violation and a speedup", report)
	}
	// The peer sends each multihash to each server again.
	const minBytesPerID = 12 * 34
	for _, row := range report.FigureRows {
		if row.Figure == "bytes_per_id" && !(row.Peer > minBytesPerID) {
			t.Errorf("%s: the peer sent %v bytes per id, expected more than %d", row.Stage, row.Peer, minBytesPerID)
		}
	}
}
