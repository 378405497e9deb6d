package roster

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/policy"
)

func newTestTerms(index int, owner string, issueTime int64) admission.Terms {
	return admission.Terms{Server: newTestEndpoint(index, 1).ID, Owner: owner, IssueTime: issueTime}
}

// commitAdmissions applies an entry, and replaces the roster by its snapshot. revocation may be nil.
func (l *testLeader) commitAdmissions(revocation *admission.Revocation, certificates ...admission.Terms) *Admissions {
	l.t.Helper()
	entry := &Entry{Base: l.roster.GetEpoch(), Epoch: l.roster.GetEpoch() + 1}
	if revocation != nil {
		entry.Command = &policy.Command{Kind: policy.CommandRevoke, Sequence: l.roster.GetCommandSequence() + 1, Revocation: revocation}
	}
	for _, terms := range certificates {
		entry.AddCertificate(terms)
	}
	applyEncoded(l.t, l.roster, entry)
	restored, err := Decode(l.roster.parameters, l.roster.Encode())
	if err != nil || !bytes.Equal(restored.Encode(), l.roster.Encode()) {
		l.t.Fatalf("the restored roster differs, with error %v", err)
	}
	l.roster = restored
	return restored.GetAdmissions()
}

func TestRevocationCoversRecordedPendingAndUnusedCertificates(t *testing.T) {
	l := &testLeader{t: t, roster: New(newTestParameters())}
	recorded, ahead, pending, unused := newTestTerms(1, "a", 10), newTestTerms(2, "a", 30), newTestTerms(3, "a", 10), newTestTerms(4, "a", 20)
	other, transferred := newTestTerms(5, "b", 10), newTestTerms(6, "b", 11)
	l.commitAdmissions(nil, recorded, ahead, other, newTestTerms(6, "a", 10), transferred)
	l.commitAdmissions(&admission.Revocation{Owner: "a", Time: 20})
	a := l.commitAdmissions(nil, pending)
	for _, terms := range []admission.Terms{recorded, ahead, pending, unused} {
		if !a.IsRevoked(terms) || a.IsExpelled(terms.Server) != (terms != unused) {
			t.Errorf("%+v is not revoked, or has IsExpelled = %t", terms, a.IsExpelled(terms.Server))
		}
	}
	reissued := newTestTerms(1, "a", 21)
	a = l.commitAdmissions(nil, reissued, recorded)
	for _, terms := range []admission.Terms{reissued, other, transferred} {
		if a.GetCertificate(terms.Server) != terms || a.IsExpelled(terms.Server) {
			t.Errorf("the certificate is %+v, expected %+v", a.GetCertificate(terms.Server), terms)
		}
	}
}

func FuzzAdmissions(f *testing.F) {
	a := newAdmissions()
	a.applyCertificates(certificateList{newTestTerms(1, "a", 10), newTestTerms(2, "b", 10)}, 1)
	a.applyRevocation(&admission.Revocation{Owner: "a", Time: 20})
	codectest.FuzzRoundTrip(f, &a)
}
