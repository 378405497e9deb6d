package upstream

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

func FuzzReadRecords(f *testing.F) {
	const record = `{"Schema":"peer","ID":"QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR","Addrs":["/dns4/a.example/tcp/443/https"],"Protocols":["x"],"x":{"a":1}}`
	f.Add([]byte(record+"\n"+`{"Schema":"bitswap","ID":"1"}`), true)
	f.Add([]byte(`{"Providers":[`+record+`]}`), false)
	f.Fuzz(func(t *testing.T, body []byte, isStream bool) {
		mediaType, count := "application/json", 0
		if isStream {
			mediaType = ndjsonType
		}
		err := readRecords(mediaType, bytes.NewReader(body), func(r Record) bool {
			count++
			_, idErr := multihash.Cast(r.PeerID)
			if _, err := json.Marshal(r.Fields); err != nil || idErr != nil {
				t.Fatalf("the record %+v cannot be passed on: %v, %v", r, err, idErr)
			}
			for _, address := range r.Addresses {
				if len(multiaddr.Cast(address)) == 0 {
					t.Fatal("an address is empty")
				}
			}
			return true
		})
		if count > maxRecordCount || err == nil && !isStream && !bytes.Contains(body, []byte("{")) {
			t.Fatalf("%d records without an error", count)
		}
	})
}

func FuzzParseLifetime(f *testing.F) {
	f.Add(`public, max-age="60", s-maxage=99999999999999999999`, "7")
	f.Fuzz(func(t *testing.T, cacheControl, age string) {
		if lifetime := parseLifetime(http.Header{"Cache-Control": {cacheControl}, "Age": {age}}); lifetime < 0 || lifetime > maxLifetime {
			t.Fatalf("the lifetime is %v", lifetime)
		}
	})
}

func TestLifetimeIsWhatASharedCacheHasLeft(t *testing.T) {
	for cacheControl, expected := range map[string]time.Duration{
		"": ShortLifetime - 5*time.Second, "public, Max-Age=60": 55 * time.Second, "max-age=60, s-maxage=10": 5 * time.Second,
		"max-age=3": 0, "max-age=soon": 0, "private, max-age=60": 0, "no-store": 0,
	} {
		if lifetime := parseLifetime(http.Header{"Cache-Control": {cacheControl}, "Age": {"5"}}); lifetime != expected {
			t.Errorf("%q at the age of 5 s gives %v, expected %v", cacheControl, lifetime, expected)
		}
	}
}
