package checker

import "github.com/wayfern/wayfern/lab/history"

type roundKey struct {
	recordKey
	round    int
	keyspace history.Version
}

type unitedSample struct {
	history.Holders
	lastPart *history.Holders
}

// sampleIndex unites the partial holder lists that several machines report.
type sampleIndex struct {
	rounds map[roundKey]*unitedSample
}

func getRoundKey(part *history.Holders) roundKey {
	return roundKey{recordKey{part.Provider, part.Content}, part.Round, part.Keyspace}
}

func buildSampleIndex(events []history.Event) *sampleIndex {
	index := &sampleIndex{rounds: map[roundKey]*unitedSample{}}
	for i := range events {
		part := events[i].Holders
		if part == nil || part.Round == 0 {
			continue
		}
		united := index.rounds[getRoundKey(part)]
		if united == nil {
			united = &unitedSample{Holders: *part}
			united.Holders.Holders, united.WithdrawalHolders, united.Expiry = nil, nil, farFuture
			index.rounds[getRoundKey(part)] = united
		}
		united.lastPart, united.WithdrawalHolders = part, append(united.WithdrawalHolders, part.WithdrawalHolders...)
		if len(part.Holders) > 0 {
			united.Holders.Holders = append(united.Holders.Holders, part.Holders...)
			united.Expiry = min(united.Expiry, part.Expiry)
		}
	}
	return index
}

// getCompleteSample returns the whole list that part completes, or nil if a
// later part of its round follows.
func (s *sampleIndex) getCompleteSample(part *history.Holders) *history.Holders {
	if part.Round == 0 {
		return part
	}
	if united := s.rounds[getRoundKey(part)]; united.lastPart == part {
		return &united.Holders
	}
	return nil
}
