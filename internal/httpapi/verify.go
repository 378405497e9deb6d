package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/node"
)

const verifyPath = "/api/v1/verify"

// AuditedID is a sampled id that too few replicas of one keyspace have shown.
type AuditedID struct {
	// CID is version 1, with the raw codec.
	CID         string               `json:"cid"`
	Keyspace    keyspace.Version     `json:"keyspace"`
	State       announce.HolderState `json:"state"`
	HolderCount int                  `json:"holders"`
	SilentCount int                  `json:"silent"`
}

// VerifyLine is one line of an audit: an id, the counts so far of one keyspace, or at last those of all.
type VerifyLine struct {
	*AuditedID
	Progress  *node.KeyspaceAudit  `json:"progress,omitempty"`
	Keyspaces []node.KeyspaceAudit `json:"keyspaces,omitempty"`
	streamEnd
}

// ParseSampleRatio parses a percentage such as "1%", or a ratio such as "0.01".
func ParseSampleRatio(text string) (float64, error) {
	number, isPercentage := strings.CutSuffix(strings.TrimSpace(text), "%")
	ratio, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if isPercentage {
		ratio /= 100
	}
	if isInRange := ratio > 0 && ratio <= 1; err != nil || !isInRange {
		return 0, fmt.Errorf("sample is %.40q, expected a percentage above 0%% and at most 100%%, or a ratio such as 0.01", text)
	}
	return ratio, nil
}

func parseVerifyOptions(r *http.Request) (options node.VerifyOptions, err error) {
	query := r.URL.Query()
	if query.Has("sample") {
		options.SampleRatio, err = ParseSampleRatio(query.Get("sample"))
	}
	if err == nil && query.Has("min_holders") {
		options.MinHolderCount, err = strconv.Atoi(query.Get("min_holders"))
	}
	if err = cmp.Or(err, options.Validate()); err != nil {
		return options, newError(http.StatusBadRequest, "invalid query, expected one such as sample=0.01&min_holders=11: %v", err)
	}
	return options, nil
}

func (a *api) verify(w http.ResponseWriter, r *http.Request) {
	options, err := parseVerifyOptions(r)
	var lines *lineWriter
	if err == nil {
		lines, err = newLineWriter(w, false)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	audits, err := a.peer.VerifyProvided(r.Context(), options, func(audit node.KeyspaceAudit, failed []*announce.AuditedID) error {
		for _, id := range failed {
			lines.writeLine(&AuditedID{cid.NewCidV1(cid.Raw, id.Multihash).String(), audit.Keyspace, id.State, id.HolderCount, id.SilentCount})
		}
		lines.writeLine(VerifyLine{Progress: &audit})
		return nil
	})
	lines.finish(VerifyLine{Keyspaces: audits, streamEnd: newStreamEnd(err)})
}

// VerifyProvided audits a sample of the provided ids. It passes each line but the last to onLine, whose error ends the call.
func (c *Client) VerifyProvided(ctx context.Context, options node.VerifyOptions, onLine func(VerifyLine) error) ([]node.KeyspaceAudit, error) {
	path := fmt.Sprintf("%s?sample=%s&min_holders=%d", verifyPath, strconv.FormatFloat(cmp.Or(options.SampleRatio, node.DefaultSampleRatio), 'f', -1, 64), options.MinHolderCount)
	last, err := callStream(ctx, c, http.MethodPost, path, nil, onLine)
	return last.Keyspaces, err
}
