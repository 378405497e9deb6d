package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

func TestCohortsAreSummarizedApart(t *testing.T) {
	const gatewayPeer, clientPeer history.Peer = 110, 111
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	for peer, cohort := range map[history.Peer]string{gatewayPeer: "gateways", clientPeer: "clients"} {
		b.add(11, history.Event{PeerStart: &history.PeerStart{Peer: peer, Role: history.RoleClient, Cohort: cohort}})
	}
	b.add(25, history.Event{Window: &history.Window{Name: "late", End: convertSeconds(40)}})
	for index, at := range []float64{20, 30} {
		call := b.addLookup(at, v1, history.Found)
		call.Reader, call.RequestCount, call.FirstProvider = gatewayPeer, 20+2*index, call.Scheduled+time.Duration(10+index)*time.Millisecond
	}
	refused := b.addLookup(20, v1, history.Unavailable)
	refused.Reader, refused.Content, refused.IsRefusedLocally = clientPeer, absentContent, true

	report := Check(b.events)
	assertEqual(t, "cohorts", report.Cohorts, cohortSummaries{
		{Cohort: "clients", ReaderVersion: v1, Lookups: Rate{Total: 1}, RefusedLocallyCount: 1},
		{
			Cohort: "gateways", ReaderVersion: v1, Lookups: Rate{2, 2, 1},
			FirstProvider: Distribution{P50: new(10.0), P99: new(11.0), MeanRequestCount: 21}, Found: Distribution{P50: new(1000.0), P99: new(1000.0), MeanRequestCount: 21},
		},
	})
	assertEqual(t, "cohorts in the window", len(report.Windows[0].Cohorts), 1)
	assertEqual(t, "first provider in the window", report.Windows[0].Cohorts[0].FirstProvider.P50, new(11.0))
	if text := report.String(); !strings.Contains(text, "10.0/11.0") {
		t.Errorf("the report lacks the gateways' time to the first provider:\n%s", text)
	}
}
