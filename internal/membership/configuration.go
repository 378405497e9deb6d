package membership

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/wire"
)

// conflictCount is the unverifiable updates in a row that are no longer one faulty peer's.
const conflictCount = 3

// ConfigurationStatus says how a process's network file relates to the network.
type ConfigurationStatus struct {
	// Revision is the sequence of the latest verified revision, or 0.
	Revision uint64 `json:"revision"`
	// Overrides describes each value of the network file that the revision replaces.
	Overrides []string `json:"overrides,omitempty"`
	// Conflict is set while the network has a revision that this process cannot follow.
	Conflict string `json:"conflict,omitempty"`
}

// Configuration keeps a process's live configuration at the latest revision.
type Configuration struct {
	// OnChange, if not nil, runs after the live configuration has changed.
	OnChange func()
	Logger   *slog.Logger

	chain *config.Chain
	live  *config.Network
	// overrides caches ConfigurationStatus.Overrides for the revision overridesSource.
	overrides       []string
	overridesSource *config.Revision
	// unverifiedCount is the consecutive updates that did not verify, the last with unverifiedSequence.
	unverifiedCount    int
	unverifiedSequence uint64
}

// NewConfiguration takes over live, which starts as the network file and must
// be read only by the callbacks of one host.
func NewConfiguration(live *config.Network) *Configuration {
	return &Configuration{Logger: slog.New(slog.DiscardHandler), chain: config.NewChain(live), live: live}
}

// GetChain returns the chain, to which the caller must not add.
func (c *Configuration) GetChain() *config.Chain { return c.chain }

// GetSequence returns that of the latest verified revision, or 0.
func (c *Configuration) GetSequence() uint64 { return c.chain.GetRevisions().GetSequence() }

// NewUpdate returns what a peer that has the revision with sequence lacks.
func (c *Configuration) NewUpdate(sequence uint64) wire.Update {
	return wire.Update{Sequence: c.GetSequence(), Revisions: c.chain.GetRevisions().SelectAfter(sequence)}
}

// Absorb follows the revisions of update, and reports whether its sender's is known now.
func (c *Configuration) Absorb(update *wire.Update) bool {
	if c.chain.Follow(update.Revisions) {
		c.applyRevision()
	}
	isKnown := update.Sequence <= c.GetSequence()
	if isKnown && update.Sequence > 0 {
		c.unverifiedCount = 0
	} else if !isKnown && len(update.Revisions) > 0 {
		if c.unverifiedCount, c.unverifiedSequence = c.unverifiedCount+1, update.Sequence; c.unverifiedCount == conflictCount {
			c.Logger.Error(c.DescribeConflict())
		}
	}
	return isKnown
}

// Adopt is Absorb for the revisions in a coordinator's own log.
func (c *Configuration) Adopt(trusted config.Revisions) {
	if c.chain.Adopt(trusted) {
		c.applyRevision()
	}
}

func (c *Configuration) applyRevision() {
	c.live.Assign(c.chain.GetNetwork())
	if overrides := c.chain.ListOverrides(); len(overrides) > 0 {
		c.Logger.Warn(`the network's signed configuration overrides the network file; change it with "network set", and refresh the file with "network show"`,
			"revision", c.GetSequence(), "overrides", strings.Join(overrides, "; "))
	} else {
		c.Logger.Info("adopted a revision of the network's configuration", "revision", c.GetSequence())
	}
	if c.OnChange != nil {
		c.OnChange()
	}
}

// DescribeConflict returns ConfigurationStatus.Conflict.
func (c *Configuration) DescribeConflict() string {
	if c.unverifiedCount < conflictCount {
		return ""
	}
	return fmt.Sprintf(`the network's configuration has revision %d, which does not follow from the coordinators and the revision in the network file; replace the file with the output of "network show" on a working peer`, c.unverifiedSequence)
}

// GetStatus returns a snapshot.
func (c *Configuration) GetStatus() ConfigurationStatus {
	if latest := c.chain.GetRevisions().GetLatest(); latest != c.overridesSource {
		c.overrides, c.overridesSource = c.chain.ListOverrides(), latest
	}
	return ConfigurationStatus{Revision: c.GetSequence(), Overrides: c.overrides, Conflict: c.DescribeConflict()}
}
