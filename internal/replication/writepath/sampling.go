package writepath

import (
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
)

const (
	// A holder checks one claim of a provider's own request, and one more for each entriesPerSample.
	// The holders choose independently, so a defect that spoils a tenth of the claims is nearly always found.
	entriesPerSample = 64
	// maxFaultyProviderCount bounds the memory of a claimSampler.
	maxFaultyProviderCount = 1024
)

// claimSampler validates the requests in which a provider writes its own records. An invalid claim
// that it misses harms only that provider, since the request is authenticated and readers verify
// every claim. The samples tell a provider with a defect so. The zero value is ready, and safe for concurrent use.
type claimSampler struct {
	mutex sync.Mutex
	// faultyProviders have sent an invalid request, and get all their claims checked.
	faultyProviders map[identity.PeerID]bool
}

// validate is record.Validator.Validate for a batch of provider. holder selects the samples. It blocks.
func (s *claimSampler) validate(validator record.Validator, holder, provider identity.PeerID, batch record.Batch) ([]record.Record, error) {
	s.mutex.Lock()
	isFaulty := s.faultyProviders[provider]
	s.mutex.Unlock()
	if isFaulty {
		validator.Deferred = nil // its signatures would fail the check of others
		return validator.Validate(batch)
	}
	records, defect := validator.ValidateSample(batch, 1+len(batch.Entries)/entriesPerSample, record.GetOffset(holder.Position()))
	if defect != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.faultyProviders == nil || len(s.faultyProviders) == maxFaultyProviderCount {
			s.faultyProviders = map[identity.PeerID]bool{}
		}
		s.faultyProviders[provider] = true
	}
	return records, defect
}

// newValidator returns one that does not verify a stored lease again.
func (h *WriteHandler) newValidator() record.Validator {
	validator := replica.NewValidator(h.Router, h.Scheme)
	validator.IsVerified = h.Records.HasLease
	return validator
}
