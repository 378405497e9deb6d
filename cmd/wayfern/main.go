// Command wayfern is the new software: it speaks both keyspaces and drives the migration.
package main

import (
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/cli/migrationcli"
	_ "github.com/wayfern/wayfern/internal/heap/onearena" // bounds the memory of the block cache
)

func main() { cli.Main(migrationcli.NewProgram()) }
