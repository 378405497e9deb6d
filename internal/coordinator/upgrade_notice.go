package coordinator

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// NoticeGovernor is a governor that warns old peers of its next step.
type NoticeGovernor interface {
	// GetUpgradeNotice returns that of the last call of Advance, or nil.
	GetUpgradeNotice() *policy.UpgradeNotice
}

// selectUpgradeNotice returns wire.Grant.UpgradeNotice.
func (l *leader) selectUpgradeNotice(request *wire.Renew) *policy.UpgradeNotice {
	if governor, hasNotices := l.governor.(NoticeGovernor); hasNotices && request.Disk.Keyspace == keyspace.BaseVersion {
		return governor.GetUpgradeNotice()
	}
	return nil
}
