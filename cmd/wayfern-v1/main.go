// Command wayfern-v1 is the old software. It links no version 2, phase or bridge code.
package main

import (
	"github.com/wayfern/wayfern/internal/cli"
	_ "github.com/wayfern/wayfern/internal/heap/onearena" // bounds the memory of the block cache
	software "github.com/wayfern/wayfern/internal/software/v1"
)

func main() {
	cli.Main(cli.Program{Name: "wayfern-v1", Software: software.NewSoftware()})
}
