package scenario

import "testing"

func TestScaleKeepsTheLoadPerPeer(t *testing.T) {
	s, err := Load("../scenarios/scale-production.json")
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(0.01)
	if err := s.Validate(); err != nil || s.GetPeerCount() != 200 || s.Records[0].Count != 598_000 || s.Lookups[0].Rate != 6 {
		t.Errorf("got %d peers, the records %+v, the lookups %+v and error %v", s.GetPeerCount(), s.Records, s.Lookups, err)
	}
}
