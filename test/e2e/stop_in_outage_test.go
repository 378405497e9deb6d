package e2e

import "testing"

func TestStopWithoutCoordinatorsBlocksNoAbsence(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	servers, records := network.getPeers(roleServer), provideRecords(t, 2, providers...)
	leaver, survivors, crashed := servers[0], servers[1:4], append(network.getPeers(roleCoordinator), servers[4:]...)

	network.killPeers(crashed...)
	network.runDevnet("stop", leaver.Name)
	network.killPeers(survivors...)
	network.runDevnet("start", append(crashed, survivors...).Names()...)

	network.waitUntilStable()
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)
}
