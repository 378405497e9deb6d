package survey

import (
	"cmp"
	"fmt"
	"strings"
)

// GetFailingShares returns the shares of the sampled keys that lack an absence quorum and a write quorum.
func (k *Keyspace) GetFailingShares() (absence, write float64) {
	for _, cell := range k.Cells {
		if cell.Coverage == Failing {
			absence += 1 / float64(len(k.Cells))
		}
		if cell.Replicas == Failing {
			write += 1 / float64(len(k.Cells))
		}
	}
	return absence, write
}

// DescribeAffectedKeys returns the failing shares of the required keyspaces and what helps, or "" if none fails.
func (r *Result) DescribeAffectedKeys() string {
	var shares []string
	for _, space := range r.Keyspaces {
		if absence, write := space.GetFailingShares(); space.IsRequired && absence+write > 0 {
			shares = append(shares, fmt.Sprintf("in keyspace v%d, %.0f%% of the keys cannot prove absence and %.0f%% cannot confirm a write", space.Keyspace, 100*absence, 100*write))
		}
	}
	if len(shares) == 0 {
		return ""
	}
	return strings.Join(shares, "; ") + ". " + cmp.Or(r.Remedy, "No command helps: servers are silent, full, too few or catching up")
}
