package demo

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/driver"
)

// killedHolderCount is F, the holders that a confirmed write may miss.
const killedHolderCount = 5

// demo is the state that the steps share.
type demo struct {
	network driver.Network
	display *display

	servers                  devnet.Peers
	oldProvider, newProvider devnet.Peer
	oldReader, newReader     devnet.Peer
	files                    []content
	// firstFileHolders are the servers that stored files[0].
	firstFileHolders devnet.Peers
	lookupCount      int
}

func (d *demo) runSteps(ctx context.Context) error {
	for _, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start a network in which half of the peers run the old binary", d.startNetwork},
		{"Announce the source files of this demo (times include starting the command)", d.provideFiles},
		{"Find each file from an old and a new reader", d.findFiles},
		{"Look up content that nobody provides", d.findAbsentContent},
		{"Kill servers that hold a record, and find it again", d.killHolders},
		{"Upgrade every peer; the phase follows adoption (gates: 70% and 95%)", d.upgradeAll},
		{"In new-only, new readers find every file and an old reader is refused", d.showRefusal},
		{"Resume: with one client in four old, the network steps back", d.stepBack},
	} {
		d.display.printHeading(step.title)
		if err := step.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) startNetwork(ctx context.Context) error {
	result, err := d.network.RunDevnet(ctx, "up", "--servers", "40", "--clients", "4", "--upgraded", "0.5")
	if err != nil {
		return err
	}
	status, err := d.network.GetStatus(ctx)
	if err != nil {
		return err
	}
	clients := status.Peers.WithRole(config.RoleClient)
	oldClients, newClients := clients.WithVersion(devnet.OldVersion), clients.WithVersion(devnet.NewVersion)
	d.oldProvider, d.oldReader, d.newProvider, d.newReader = oldClients[0], oldClients[1], newClients[0], newClients[1]
	d.servers = status.Peers.WithRole(config.RoleServer)
	d.display.printLine("%d processes (%d servers, %d clients, %d coordinators) ready in %s, phase %s", len(status.Peers),
		len(d.servers), len(clients), len(status.Peers.WithRole(config.RoleCoordinator)), formatDuration(result.Duration), status.Phase)
	d.display.printLine("data and logs: %s", d.network.Directory)
	return nil
}

func (d *demo) provideFiles(ctx context.Context) (err error) {
	if err := d.provideFile(ctx, d.oldProvider, "demo.go"); err != nil {
		return err
	}
	// While there is only one record, any server with an entry holds that record.
	if d.firstFileHolders, err = findHolders(ctx, d.servers); err != nil {
		return err
	}
	if err := d.provideFile(ctx, d.oldProvider, "display.go"); err != nil {
		return err
	}
	if err := d.provideFile(ctx, d.newProvider, "progress.go"); err != nil {
		return err
	}
	return d.provideFile(ctx, d.newProvider, "records.go")
}

func (d *demo) findFiles(ctx context.Context) error {
	return d.showLookups(ctx, d.files, lookup.Found, d.oldReader, d.newReader)
}

func (d *demo) findAbsentContent(ctx context.Context) error {
	absent := content{name: "a random CID", cid: driver.ComputeCID([]byte(rand.Text()))}
	return d.showLookups(ctx, []content{absent}, lookup.NotFound, d.oldReader, d.newReader)
}

func (d *demo) killHolders(ctx context.Context) error {
	if len(d.firstFileHolders) <= killedHolderCount {
		return fmt.Errorf("%s has %d holders, expected more than %d", d.files[0].name, len(d.firstFileHolders), killedHolderCount)
	}
	names := d.firstFileHolders[:killedHolderCount].Names()
	if _, err := d.network.RunDevnet(ctx, "stop", append([]string{"--kill"}, names...)...); err != nil {
		return err
	}
	d.display.printLine("SIGKILL to %d of the %d holders of %s: %s", len(names), len(d.firstFileHolders), d.files[0].name, strings.Join(names, ", "))
	if err := d.findFiles(ctx); err != nil {
		return err
	}
	result, err := d.network.RunDevnet(ctx, "start", names...)
	if err == nil {
		d.display.printLine("restarted them; ready in %s", formatDuration(result.Duration))
	}
	return err
}

func (d *demo) upgradeAll(ctx context.Context) error {
	return d.watchMigration(ctx, devnet.PhaseNewOnly, func(ctx context.Context) error {
		_, err := d.network.RunDevnet(ctx, "upgrade", "--to", "1")
		return err
	})
}

func (d *demo) showRefusal(ctx context.Context) error {
	if err := d.provideFile(ctx, d.newProvider, "steps.go"); err != nil {
		return err
	}
	if err := d.showLookups(ctx, d.files, lookup.Found, d.newReader); err != nil {
		return err
	}
	// One old client in four is below the gate, so only a held phase stays new-only.
	if _, err := d.network.RunOperatorCommand(ctx, "migration", "hold"); err != nil {
		return err
	}
	if _, err := d.network.RunDevnet(ctx, "downgrade", d.oldReader.Name); err != nil {
		return err
	}
	d.display.printLine("the operator holds the phase, and %s goes back to the old binary", d.oldReader.Name)
	return d.showLookups(ctx, d.files[:1], lookup.VersionRefused, d.oldReader)
}

func (d *demo) stepBack(ctx context.Context) error {
	if err := d.watchMigration(ctx, devnet.PhasePreferNew, func(ctx context.Context) error {
		_, err := d.network.RunOperatorCommand(ctx, "migration", "resume")
		return err
	}); err != nil {
		return err
	}
	d.display.printLine("the old reader is served again, including the file that was announced in new-only:")
	return d.showLookups(ctx, d.files, lookup.Found, d.oldReader)
}
