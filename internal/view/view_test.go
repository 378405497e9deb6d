package view_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// newView returns a view of the upper half of the keyspace.
func newView(memberCount int) *view.View {
	v := &view.View{ID: view.ID{Keyspace: 1, Prefix: keyspace.Prefix{}.Child(1), Epoch: 5}}
	for index := 0; len(v.Members) < memberCount; index++ {
		if member := view.NewMember(virtual.NewEndpoint(virtual.NewKey(index), index), 1); v.Prefix.Contains(member.Position()) {
			v.Members = append(v.Members, member)
		}
	}
	slices.SortFunc(v.Members, func(a, b view.Member) int { return a.Position().Compare(b.Position()) })
	return v
}

func TestKeysAgreeWithReplicaSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{0, 7, 50} {
		v := newView(memberCount)
		for range 30 {
			key := keyspace.NewRandomPosition(random, keyspace.Prefix{})
			replicas, positions := v.SelectReplicas(key), v.GetPositions()
			isSorted := slices.IsSortedFunc(replicas, func(a, b int) int { return key.CompareDistance(&positions[a], &positions[b]) })
			if len(replicas) != min(memberCount, keyspace.ReplicaCount) || !isSorted {
				t.Fatalf("the replicas of %s among %d members are %v", key, memberCount, replicas)
			}
			for i, endpoint := range v.GetEndpoints() {
				if v.GetKeys(v.FindMember(endpoint.ID)).Contains(key) != (v.Prefix.Contains(key) && slices.Contains(replicas, i)) {
					t.Fatalf("the keys of member %d of %d are wrong at %s", i, memberCount, key)
				}
			}
		}
		if v.FindMember(identity.PeerID{}) != nil {
			t.Fatal("FindMember found an unlisted id")
		}
	}
}

func TestSuspectKeysMatchBruteForce(t *testing.T) {
	const minCount, suspectInterval = 3, 8
	random, complete := rand.New(rand.NewPCG(1, 2)), newView(56)
	reduced := &view.View{ID: complete.ID}
	for i, member := range complete.Members {
		if i%suspectInterval == 0 {
			reduced.Suspects = append(reduced.Suspects, member.Endpoint.ID)
		} else {
			reduced.Members = append(reduced.Members, member)
		}
	}
	keys := reduced.GetSuspectKeys(minCount)
	if keys.IsEmpty() || keys == complete.Prefix.Set() || !reduced.GetSuspectKeys(len(reduced.Suspects)+1).IsEmpty() {
		t.Fatal("expected a part of the region to be suspect, and none of it for a count above that of the suspects")
	}
	for range 500 {
		key := keyspace.NewRandomPosition(random, keyspace.Prefix{})
		suspects := slices.DeleteFunc(complete.SelectReplicas(key), func(i int) bool { return i%suspectInterval != 0 })
		if keys.Contains(key) != (complete.Prefix.Contains(key) && len(suspects) >= minCount) {
			t.Fatalf("the suspect keys are wrong at %s, which has %d suspects", key, len(suspects))
		}
	}
}

func TestPreimageCoversAllButCertificate(t *testing.T) {
	for name, change := range map[string]func(*view.View){
		"keyspace":       func(v *view.View) { v.Keyspace++ },
		"prefix":         func(v *view.View) { v.Prefix = v.Prefix.Child(0) },
		"epoch":          func(v *view.View) { v.Epoch++ },
		"previous epoch": func(v *view.View) { v.PreviousEpoch++ },
		"incarnation":    func(v *view.View) { v.Members[0].Incarnation++ },
		"address":        func(v *view.View) { v.Members[0].Endpoint.Address = v.Members[1].Endpoint.Address },
		"suspects":       func(v *view.View) { v.Suspects = []identity.PeerID{{}} },
		"certificate":    func(v *view.View) { v.Certificate = identity.Certificate{{}} },
	} {
		changed := newView(2)
		change(changed)
		if isEqual := bytes.Equal(changed.NewPreimage(identity.NetworkID{}), newView(2).NewPreimage(identity.NetworkID{})); isEqual != (name == "certificate") {
			t.Errorf("%s is signed: %t", name, !isEqual)
		}
	}
}

func TestEpochArithmeticSaturates(t *testing.T) {
	const epoch view.Epoch = 1500
	if epoch.Subtract(time.Second) != 500 || epoch.Subtract(time.Hour) != 0 || epoch.Since(500) != time.Second || epoch.Since(2000) != 0 {
		t.Fatal(epoch.Subtract(time.Second), epoch.Subtract(time.Hour), epoch.Since(500), epoch.Since(2000))
	}
}

func TestDeltaRestoresTheViewOnlyFromItsPredecessor(t *testing.T) {
	previous, next := newView(30), newView(33)
	next.Epoch, next.PreviousEpoch, next.Members = 9, previous.Epoch, slices.Delete(next.Members, 4, 6)
	next.Members[10].Incarnation++
	delta := view.NewDelta(previous, next)
	if restored := delta.Apply(previous); !reflect.DeepEqual(restored, next) || len(delta.Partial.Members) > 4 {
		t.Errorf("a delta with %d members restored %+v, expected at most 4 and %+v", len(delta.Partial.Members), restored, next)
	}
	if previous.Epoch--; delta.Apply(previous) != nil || delta.Apply(nil) != nil || view.NewDelta(previous, next) != nil {
		t.Error("a delta was made from or applied to a view other than the predecessor")
	}
}
