package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/lab/demo"
	"github.com/wayfern/wayfern/lab/driver"
)

func newDemoCommand() *cobra.Command {
	var shouldKeep bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Announce, find and migrate on a network of the wayfern and wayfern-v1 beside this executable",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(command.Context(), driver.Binaries(filepath.Dir(executable)), shouldKeep)
		},
	}
	command.Flags().BoolVar(&shouldKeep, "keep", false, "keep the network's data and logs")
	return command
}
