package filtermodel

import "slices"

// provider is the catalog of the one provider. Its side and its clock are drawn for each write.
type provider struct {
	// serials has each key's current serial, which is serialsPerKey once all are used.
	serials                 [keyCount]int
	isProvided, isWithdrawn [recordCount]bool
	// lastExpiry is the latest of any lease so far.
	lastExpiry int
}

func selectRecords(isSelected func(record int) bool) (records []int) {
	for record := range recordCount {
		if isSelected(record) {
			records = append(records, record)
		}
	}
	return records
}

// newWrite draws the timing of a write. In a calm schedule, every write completes in one tick.
func (s *schedule) newWrite(kind writeKind, k *keyspace, side int, records ...int) *write {
	created := &write{kind: kind, keyspace: k, side: side, records: records, requestsPerTick: 4 * s.ReplicaCount, sendCount: 4 * s.ReplicaCount}
	if s.drawBool(s.slowWriteProbability) {
		created.requestsPerTick = draw(s.world, 1, s.ReplicaCount/3, s.ReplicaCount)
		created.pauseCount = draw(s.world, 0, 0, 0, membershipLease, s.random.IntN(retention))
		created.sendCount = draw(s.world, 1, 3, s.ReplicaCount-s.FaultCount, 2*s.ReplicaCount)
	}
	return created
}

func (s *schedule) drawSide() int { return draw(s.world, s.machines...).side }

func (s *schedule) drawProviderClock() int { return s.now + s.drawClockOffset() }

// announceKey writes v1, v2 or both, as the providers of different phases do.
func (s *schedule) announceKey(key int) {
	p := &s.provider
	if p.serials[key] == serialsPerKey {
		return
	}
	record, now, side := key*serialsPerKey+p.serials[key], s.drawProviderClock(), s.drawSide()
	if s.Mutation == ReusedSerial && p.serials[key] > 0 {
		record--
		p.isWithdrawn[record] = false
		for _, k := range s.keyspaces {
			k.confirmations = slices.DeleteFunc(k.confirmations, func(c confirmation) bool { return c.record == record })
		}
	}
	for _, k := range drawSubset(s.world, s.keyspaces[:], draw(s.world, 1, 2)) {
		s.startAnnounce(s.newWrite(storeKind, k, side, record), now)
	}
}

// startAnnounce takes a write of one record, and the provider's clock.
func (s *schedule) startAnnounce(announce *write, now int) {
	p := &s.provider
	p.isProvided[announce.records[0]], p.lastExpiry = true, max(p.lastExpiry, now+recordLifetime)
	announce.claim, announce.needsIntent = claim{now + recordLifetime, now + retention}, s.Mutation != NoIntent
	s.startWrite(announce)
}

// renewCatalog sends one lease for all records. Servers of the earlier release, which
// know no deadline, get it from a provider of that release.
func (s *schedule) renewCatalog(k *keyspace) {
	renewal := s.newWrite(renewalKind, k, s.drawSide(), selectRecords(func(record int) bool { return s.provider.isProvided[record] })...)
	renewal.expiry = s.drawProviderClock() + recordLifetime
	s.provider.lastExpiry = max(s.provider.lastExpiry, renewal.expiry)
	s.startWrite(renewal)
	for _, r := range k.replicas {
		if r.isLegacy && r.isUp() {
			for _, record := range renewal.records {
				r.extendClaim(record, renewal.claim)
			}
		}
	}
}

func (s *schedule) withdrawKey(key int) {
	p := &s.provider
	record := key*serialsPerKey + p.serials[key]
	if p.serials[key] == serialsPerKey || !p.isProvided[record] {
		return
	}
	p.serials[key]++
	p.isProvided[record], p.isWithdrawn[record] = s.Mutation == RestoredCatalogRenews, true
	now, side := s.drawProviderClock(), s.drawSide()
	for _, k := range s.keyspaces {
		withdrawal := s.newWrite(withdrawalKind, k, side, record)
		withdrawal.deadline = max(now+recordLifetime, p.lastExpiry) + 1
		s.startWrite(withdrawal)
	}
}

// refreshDeadlines extends the deadlines of the holder's records that end within refreshLead, and revives dormant ones.
func (s *schedule) refreshDeadlines(holder *replica) {
	now := holder.getClock()
	records := selectRecords(func(record int) bool {
		return holder.isUnexpired(record) && holder.claims[record].deadline < now+s.refreshLead
	})
	refresh := s.newWrite(refreshKind, holder.keyspace, holder.side, records...)
	refresh.deadline, refresh.needsIntent = now+retention, s.Mutation != RefreshWithoutIntent
	s.startWrite(refresh)
}

// convertRecord announces one of an upgraded holder's v1 records in v2, with the same lease.
func (s *schedule) convertRecord(holder *replica) {
	records := selectRecords(holder.isUnexpired)
	if !holder.isUpgraded || len(records) == 0 {
		return
	}
	record := draw(s.world, records...)
	conversion := s.newWrite(storeKind, s.keyspaces[v2], holder.side, record)
	if conversion.claim = holder.claims[record]; s.Mutation != ConversionKeepsDeadline {
		conversion.deadline, conversion.needsIntent = holder.getClock()+retention, true
	}
	s.startWrite(conversion)
}
