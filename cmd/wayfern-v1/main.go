// Command wayfern-v1 is the old software. It links no version 2, phase or bridge code.
package main

import (
	"github.com/wayfern/wayfern/internal/cli"
	software "github.com/wayfern/wayfern/internal/software/v1"
)

func main() {
	cli.Main(cli.Program{Name: "wayfern-v1", Software: software.NewSoftware()})
}
