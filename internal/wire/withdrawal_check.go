package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
)

// MaxCheckedClaimCount bounds the claims of a WithdrawalCheck.
const MaxCheckedClaimCount = 64

// WithdrawalCheck asks a server for the withdrawals that cover Claims. Pages
// have only some withdrawals, and none of a claim whose entry the server lacks.
type WithdrawalCheck struct {
	Context Context
	Claims  []record.ClaimID
}

// Code implements codec.Value.
func (m *WithdrawalCheck) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Slice(c, &m.Claims, MaxCheckedClaimCount)
}

// WithdrawalCheckReply answers a WithdrawalCheck.
type WithdrawalCheckReply struct {
	Withdrawals []*record.Lease
}

// Code implements codec.Value.
func (m *WithdrawalCheckReply) Code(c *codec.Codec) {
	codec.Pointers(c, &m.Withdrawals, MaxCheckedClaimCount)
}
