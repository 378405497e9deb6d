package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestNewReaderWithSkipV1ReadsAsksV1OnlyWhileV2IsIncomplete(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	n.MustConfigure(simtest.NewChange(t, "skip_v1_reads=true"))
	runUntilShortlyBeforeThePass(n)
	expectOldReads := func(isExpected bool, contents [][]byte) {
		t.Helper()
		count := countReads(n, n.NewClient, simtest.OldVersion, func() {
			for _, content := range contents {
				n.ExpectOutcome(n.NewClient, content, lookup.Found)
			}
			n.ExpectAbsent(n.NewContents(3), n.NewClient)
		})
		if count > 0 != isExpected {
			t.Errorf("the reader made %d reads in v1 under %s", count, n.DescribePolicy())
		}
	}
	key, contents := virtual.NewKey(9000), n.NewContents(3)
	writeOnlyV1(n, key, contents)
	expectOldReads(true, contents)
	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
	expectOldReads(false, contents)

	contents = append(contents, n.NewContents(3)...)
	for range 4 { // their provider never reaches v2
		writeOnlyV1(n, key, contents)
		n.Run(n.Config.ReannounceInterval)
		expectOldReads(false, contents)
	}

	n.MustExecute(policy.CommandStepBack)
	n.WaitForReportedPhase(migration.ServeBoth)
	n.Run(n.Config.MembershipLease + time.Second)
	contents = append(contents, n.NewContents(3)...)
	writeOnlyV1(n, key, contents)
	expectOldReads(true, contents)
}
