package writer

// Mode is what a Write sends, and which replies confirm a record.
type Mode uint8

const (
	// ModeStore sends the records, which holders probably lack.
	ModeStore Mode = iota
	// ModeRenew sends the leases and compares digests. It then sends the records that holders lack.
	ModeRenew
	// ModeCompare sends the leases and compares digests, and leaves the records that holders lack unconfirmed.
	ModeCompare
	// ModeExtend sends the leases, and confirms a record once its replicas have acknowledged them, even if they lack it.
	ModeExtend
)

// SelectMode returns ModeRenew if holders may have the records already, and otherwise ModeStore.
func SelectMode(isRenewal bool) Mode {
	if isRenewal {
		return ModeRenew
	}
	return ModeStore
}

// IsRenewal reports whether the write starts with the leases.
func (m Mode) IsRenewal() bool { return m != ModeStore }

// SendsOnlyLeases reports whether the write never sends a record.
func (m Mode) SendsOnlyLeases() bool { return m == ModeCompare || m == ModeExtend }
