// Command wayfern is the new software: it speaks both keyspaces and drives the migration.
package main

import (
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/cli/migrationcli"
	"github.com/wayfern/wayfern/internal/migration"
	software "github.com/wayfern/wayfern/internal/software/v2"
)

func main() {
	cli.Main(cli.Program{Name: "wayfern", Software: software.NewSoftware(), NewGovernor: migration.NewGovernor, Commands: migrationcli.NewCommands()})
}
