package node

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/config"
)

func TestWithdrawalLifetimeNeverComesFromAChangedOrUnconfirmedParameter(t *testing.T) {
	for name, c := range map[string]struct {
		atBackup, now, expected time.Duration
		revision                uint64
		isCurrent               bool
	}{
		"raised since":                      {1, 4, 1, 2, true},
		"lowered since":                     {4, 1, 1, 2, true},
		"lowered before, without a network": {1, 4, 1, 0, false},
		"format 1, never changed":           {0, 4, 4, 1, true},
		"format 1, changed":                 {0, 4, 0, 2, true},
		"format 1, without a network":       {0, 4, 0, 0, false},
	} {
		network := &config.Network{Revision: c.revision, Parameters: config.Parameters{RecordLifetime: c.now}}
		if lifetime := getWithdrawalLifetime(backup.Header{RecordLifetime: c.atBackup}, network, c.isCurrent); lifetime != c.expected {
			t.Errorf("%s: the lifetime is %s, expected %s", name, lifetime, c.expected)
		}
	}
}
