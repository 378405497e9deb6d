package membership

// IsInWriteGrace reports whether the server has lost its lease, but still acknowledges writes.
func (m *Member) IsInWriteGrace() bool {
	return m.isValidated && !m.IsLeased() && m.config.Host.Uptime() < m.leaseEnd+m.writeGrace
}
