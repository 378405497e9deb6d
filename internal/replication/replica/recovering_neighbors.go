package replica

// recoveryLeaseCount is the leases for which a neighbor counts as recovering after its last request. A verification
// probes each source at least once in a lease and a half, unless that source has nothing to add.
const recoveryLeaseCount = 4

// NoteRecoveringNeighbor records that another server has pulled from this one for a verification or a copy.
func (rp *Replica) NoteRecoveringNeighbor() {
	rp.neighborRecoveryEnd = rp.Router.Uptime() + recoveryLeaseCount*rp.Router.Network.MembershipLease
}

// HasRecoveringNeighbor reports whether other replicas of this server's keys are likely to lack authority.
func (rp *Replica) HasRecoveringNeighbor() bool { return rp.Router.Uptime() < rp.neighborRecoveryEnd }
