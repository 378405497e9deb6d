package devnet

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
)

const (
	// maxPeerCount bounds the servers, and the clients, of one command: each is a process.
	maxPeerCount = 2000
	// minRecordLifetime leaves time to renew a record lease despite the clock tolerance.
	minRecordLifetime = 5 * time.Second
)

// Options describes a new network.
type Options struct {
	ServerCount      int
	ClientCount      int
	CoordinatorCount int
	// UpgradedServerShare and UpgradedClientShare, from 0 to 1, run the new binary.
	UpgradedServerShare float64
	UpgradedClientShare float64
	RecordLifetime      time.Duration
	// IsHeld keeps the network in its first phase until an operator resumes the migration.
	IsHeld bool
	// IsNewOnly starts the network in new-only instead of serve-both.
	IsNewOnly bool
}

// NewOptions returns the defaults of "devnet up".
func NewOptions() Options {
	return Options{
		ServerCount:         40,
		ClientCount:         4,
		CoordinatorCount:    3,
		UpgradedServerShare: 0.5,
		UpgradedClientShare: 0.5,
		RecordLifetime:      10 * time.Minute,
	}
}

func (o Options) validate() error {
	for _, err := range []error{
		validateCount("--servers", o.ServerCount, quorum.MinHolderCount, maxPeerCount),
		validateCount("--clients", o.ClientCount, 0, maxPeerCount),
		validateCount("--coordinators", o.CoordinatorCount, 1, identity.MaxCommitteeSize),
		validateShare("--upgraded", o.UpgradedServerShare),
		validateShare("--upgraded-clients", o.UpgradedClientShare),
	} {
		if err != nil {
			return err
		}
	}
	parameters := o.getParameters()
	if count, minCount := roundShare(o.UpgradedServerShare, o.ServerCount), parameters.GetQuorums().GetMinMemberCount(); o.IsNewOnly && count < minCount {
		return newUsageError("--new-only needs %d upgraded servers, but --upgraded %v gives %d", minCount, o.UpgradedServerShare, count)
	}
	if o.RecordLifetime < minRecordLifetime {
		return newUsageError("--record-lifetime is %v, expected at least %v", o.RecordLifetime, minRecordLifetime)
	}
	return nil
}

// getParameters lowers F in a small network, which would otherwise have too few
// members to confirm a write.
func (o Options) getParameters() config.Parameters {
	parameters := config.NewDevelopmentParameters(o.RecordLifetime)
	parameters.FaultCount = min(parameters.FaultCount, o.ServerCount-quorum.MinHolderCount)
	parameters.StartHeld, parameters.StartNewOnly = o.IsHeld, o.IsNewOnly
	return parameters
}

func validateCount(flag string, count, minCount, maxCount int) error {
	if count < minCount || count > maxCount {
		return newUsageError("%s is %d, expected %d to %d", flag, count, minCount, maxCount)
	}
	return nil
}

func validateShare(flag string, share float64) error {
	if math.IsNaN(share) || share < 0 || share > 1 {
		return newUsageError("%s is %v, expected a share from 0 to 1", flag, share)
	}
	return nil
}

// roundShare returns the count that is nearest to share of totalCount.
func roundShare(share float64, totalCount int) int {
	return int(math.Round(share * float64(totalCount)))
}
