package config

import (
	"strings"
	"testing"
)

func TestUpstreamRoutersAreBaseURLs(t *testing.T) {
	for text, expected := range map[string]string{
		"http://127.0.0.1:8080": "http://127.0.0.1:8080", "https://router.example/a/routing/v1/": "https://router.example/a",
		"router.example": "", "https://user:secret@router.example/routing/v1/providers": "", "http://:80": "", "https://router.example?key=secret": "", "": "",
	} {
		settings := NewPeer(RoleClient)
		settings.UpstreamRouters = []string{text}
		baseURLs, err := settings.ParseUpstreamRouters()
		if expected == "" && (err == nil || strings.Contains(err.Error(), "secret")) || expected != "" && (err != nil || baseURLs[0].String() != expected) {
			t.Errorf("%q gives %v, %v, expected %q", text, baseURLs, err, expected)
		}
	}
}
