package migration

import (
	"fmt"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
)

// Status is the state of the migration for operators. Shares are those of the
// new software, from 0 to 1.
type Status struct {
	// Phase is that of the installed policy, once no provider, even a cut-off one, is
	// confirmed without a keyspace that it requires or, in NewOnly, writes v1.
	Phase Phase `json:"phase"`
	// PendingPhase is the target of a step that is not installed yet.
	PendingPhase *Phase `json:"pending_phase,omitempty"`
	// IsStoppingOldWrites means that the step to NewOnly is pending, and still serves old readers.
	IsStoppingOldWrites bool `json:"stopping_v1_writes"`
	// Held means that automatic steps are stopped.
	Held bool `json:"held"`

	// ServerShare counts suspected and silent servers as old.
	ServerShare float64 `json:"server_share"`
	// ClientShare is nil if no client is online.
	ClientShare *float64 `json:"client_share"`
	// LookupShare is nil if no client is making lookups. No gate uses it.
	LookupShare *float64 `json:"lookup_share"`
	// Adoption decides forward steps. It is the lower of ServerShare and
	// ClientShare, or less while old peers are missing.
	Adoption float64 `json:"adoption"`
	// StepBackAdoption decides steps back. It counts suspected and silent
	// servers as new, and includes new peers that are missing.
	StepBackAdoption float64 `json:"step_back_adoption"`
	// IsReadingValid is false while the shares do not count toward a gate.
	IsReadingValid bool `json:"reading_valid"`

	// ServerCount includes suspected and silent servers, which UnknownServerCount counts.
	ServerCount         int `json:"server_count"`
	UpgradedServerCount int `json:"upgraded_server_count"`
	UnknownServerCount  int `json:"unknown_server_count"`
	// ClientCount is the estimated number of online clients.
	ClientCount float64 `json:"client_count"`

	// NextGate is nil in the last phase.
	NextGate *GateStatus `json:"next_gate"`
	// StepBackGate is nil in the first phase.
	StepBackGate *GateStatus `json:"step_back_gate"`
	// Keyspaces describes v1 and v2 under the installed policy.
	Keyspaces []KeyspaceStatus `json:"keyspaces"`
	// Conversion is the pass over v1, and FillCheck the one over v2. Each is nil while none is needed.
	Conversion *completeness.Status `json:"sample"`
	FillCheck  *completeness.Status `json:"fill_check"`
	// WaivedProviders are left out of both.
	WaivedProviders []identity.PeerID `json:"waived_providers"`
	// OldWrites is nil while providers write v1.
	OldWrites *OldWritesStatus `json:"v1_writes_stopped"`
	// WaitingFor completes the sentence "The next step is waiting for".
	WaitingFor string `json:"waiting_for"`
	// Thresholds has the adoption that each later phase needs.
	Thresholds map[Phase]float64 `json:"thresholds"`
	// Timeline is the adoption since the network began, oldest first.
	Timeline []PointStatus `json:"timeline"`
}

// GateStatus is the progress toward one step.
type GateStatus struct {
	// Phase is where the step leads.
	Phase     Phase   `json:"phase"`
	Threshold float64 `json:"threshold"`
	// ElapsedSeconds is how long adoption has been on the step's side of Threshold.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	DwellSeconds   float64 `json:"dwell_seconds"`
}

// KeyspaceStatus is what the installed policy says of one keyspace.
type KeyspaceStatus struct {
	Version  int  `json:"version"`
	Required bool `json:"required"`
	Complete bool `json:"complete"`
	// CompleteInSeconds is the time until the mark is due, or nil if none is. It then
	// waits for a pass.
	CompleteInSeconds *float64 `json:"complete_in_seconds,omitempty"`
}

// IsAwaitingPass reports whether only a pass keeps the keyspace from being complete.
func (k KeyspaceStatus) IsAwaitingPass() bool {
	return k.CompleteInSeconds != nil && *k.CompleteInSeconds == 0
}

// Format renders the status as lines for a terminal, each ending in a newline.
func (s Status) Format() string {
	var lines []string
	addLine := func(label, format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf("%-13s%s\n", label+":", fmt.Sprintf(format, arguments...)))
	}
	addLine("Phase", "%s", s.formatPhase())
	addLine("Servers", "%s upgraded (%d of %d, %d suspected or silent)",
		formatShare(s.ServerShare), s.UpgradedServerCount, s.ServerCount, s.UnknownServerCount)
	if s.ClientShare == nil {
		addLine("Clients", "none online")
	} else {
		addLine("Clients", "%s upgraded (about %.0f online)", formatShare(*s.ClientShare), s.ClientCount)
	}
	if s.LookupShare == nil {
		addLine("Lookups", "none")
	} else {
		addLine("Lookups", "%s by new readers", formatShare(*s.LookupShare))
	}
	addLine("Adoption", "%s", s.formatAdoption())
	if gate := s.NextGate; gate != nil {
		addLine("Next gate", "%s at %s", gate.Phase, gate.formatProgress())
	}
	if gate := s.StepBackGate; gate != nil {
		addLine("Step back", "%s below %s", gate.Phase, gate.formatProgress())
	}
	for _, keyspace := range s.Keyspaces {
		addLine(fmt.Sprintf("Keyspace v%d", keyspace.Version), "%s", keyspace.formatMarks())
	}
	addPass := func(label string, pass *completeness.Status, format func(*completeness.Status) string) {
		if pass == nil {
			return
		}
		if addLine(label, "%s", format(pass)); len(pass.BlockingProviders) > 0 {
			addLine("Blocking", "%s", formatBlockingProviders(pass))
		}
	}
	addPass("Conversion", s.Conversion, formatConversion)
	addPass("Fill check", s.FillCheck, formatFillCheck)
	for _, provider := range s.WaivedProviders {
		addLine("Waived", "%s", provider)
	}
	if s.OldWrites != nil {
		addLine("v1 writes", "%s", s.OldWrites.Description)
	}
	addLine("Waiting for", "%s", s.WaitingFor)
	return strings.Join(lines, "")
}

func (s Status) formatPhase() string {
	text := s.Phase.String()
	if s.PendingPhase != nil {
		text += ", moving to " + s.PendingPhase.String()
	}
	if s.Held {
		text += " (held)"
	}
	return text
}

func (s Status) formatAdoption() string {
	text := formatShare(s.Adoption)
	if high := formatShare(s.StepBackAdoption); high != text {
		text += ", or " + high + " for a step back"
	}
	if !s.IsReadingValid {
		text += " (not a valid reading)"
	}
	return text
}

func (g *GateStatus) formatProgress() string {
	return fmt.Sprintf("%s for %s (%s so far)", formatShare(g.Threshold), formatSeconds(g.DwellSeconds), formatSeconds(g.ElapsedSeconds))
}

func (k KeyspaceStatus) formatMarks() string {
	text := "not required"
	if k.Required {
		text = "required"
	}
	switch {
	case k.Complete:
		return text + ", complete"
	case k.IsAwaitingPass():
		return text + ", complete after a pass without a miss"
	case k.CompleteInSeconds != nil:
		return text + ", complete in " + formatSeconds(*k.CompleteInSeconds)
	}
	return text + ", incomplete"
}

func formatShare(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}
