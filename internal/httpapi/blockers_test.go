package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/policy"
)

func (m *mockPeer) ListBlockers(context.Context, *policy.CensusAuthorization) (blockers.Report, error) {
	return blockers.Report{}, m.err
}

func TestBlockersNeedTheTokenAndAWellFormedAuthorization(t *testing.T) {
	handler := (&mockPeer{}).newHandler()
	for body, expected := range map[string]int{"": http.StatusOK, `{"authorization":"AAAA"}`: http.StatusBadRequest, `{"authorization":1}`: http.StatusBadRequest} {
		if response := serve(handler, newLocalRequest(http.MethodPost, blockersPath, body)); response.Code != expected {
			t.Errorf("the body %q gives status %d, expected %d", body, response.Code, expected)
		}
	}
	request := newLocalRequest(http.MethodPost, blockersPath, "")
	if request.Header.Del("Authorization"); serve(handler, request).Code != http.StatusForbidden {
		t.Error("a request without the token is not forbidden")
	}
}

func TestUpgradeWarningNamesTheNearestConsequence(t *testing.T) {
	for _, test := range []struct {
		policy   Policy
		notice   *policy.UpgradeNotice
		expected string
	}{
		{Policy{Required: []int{1}}, &policy.UpgradeNotice{MinSeconds: 86399}, "start its migration, in 23 h 59 min at the earliest"},
		{Policy{Required: []int{1, 2}}, &policy.UpgradeNotice{}, "once enough peers have upgraded"},
		{Policy{Required: []int{2}}, &policy.UpgradeNotice{RefusesLookups: true}, "will refuse the lookups of version 1, possibly at once"},
		{Policy{MinReadVersion: 2}, &policy.UpgradeNotice{RefusesLookups: true}, "refuses the lookups of version 1"},
	} {
		if warning := describeUpgradeNeed(&Status{Version: 1, Policy: &test.policy}, test.notice); !strings.Contains(warning, test.expected) {
			t.Errorf("the warning is %q, expected %q in it", warning, test.expected)
		}
	}
}
