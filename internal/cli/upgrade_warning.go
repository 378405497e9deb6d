package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// upgradeWarningAnnotation marks the commands after which old software shows its process's upgrade warning.
	upgradeWarningAnnotation = "warns of upgrades"
	// upgradeWarningTimeout bounds what a process that hangs adds to a command.
	upgradeWarningTimeout = time.Second
)

// enableUpgradeWarnings is for old software, since the warning costs a request.
func enableUpgradeWarnings(root *cobra.Command) {
	for _, command := range root.Commands() {
		if name := command.Name(); name == "find" || name == "provide" {
			command.Annotations = map[string]string{upgradeWarningAnnotation: ""}
		}
	}
}

// printUpgradeWarning follows a command that has ended with err. A refusal has told the user already.
func printUpgradeWarning(command *cobra.Command, client *httpapi.Client, err error) {
	if _, isEnabled := command.Annotations[upgradeWarningAnnotation]; !isEnabled || err != nil && getExitCode(err) != ExitNotFound {
		return
	}
	ctx, cancel := context.WithTimeout(command.Context(), upgradeWarningTimeout)
	defer cancel()
	if status, err := client.GetStatus(ctx); err == nil && status.UpgradeWarning != "" {
		command.PrintErrln("warning:", escapeControlCharacters(status.UpgradeWarning))
	}
}
