package httpapi

import (
	"net/http"
	"testing"
)

func TestAtExpirySelectsTheKindOfWithdrawal(t *testing.T) {
	for query, expected := range map[string]struct{ status, writeCount, atExpiryCount int64 }{
		"":                                {http.StatusOK, 1, 0},
		"?at_expiry=false":                {http.StatusOK, 1, 0},
		"?at_expiry=true":                 {http.StatusOK, 1, 1},
		"?at_expiry":                      {http.StatusBadRequest, 0, 0},
		"?at_expiry=yes":                  {http.StatusBadRequest, 0, 0},
		"?at_expiry=false&at_expiry=true": {http.StatusBadRequest, 0, 0},
	} {
		mock := &mockPeer{}
		response := serve(mock.newHandler(), newLocalRequest(http.MethodPost, withdrawPath+query, `{"cids": ["`+testCID+`"]}`))
		if int64(response.Code) != expected.status || mock.writeCount.Load() != expected.writeCount || mock.atExpiryCount.Load() != expected.atExpiryCount {
			t.Errorf("query %q: status %d after %d withdrawals, %d of them at expiry; expected %+v", query, response.Code, mock.writeCount.Load(), mock.atExpiryCount.Load(), expected)
		}
	}
}
