package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// ResponseMargin is how long after an operation's timeout a command still
	// waits for the process to respond.
	ResponseMargin = 2 * time.Second
	// RequestTimeout bounds a request that has no timeout flag. It allows for
	// trying every coordinator.
	RequestTimeout = 45 * time.Second
	// probeInterval is the time between the status requests of watchProcess.
	probeInterval = time.Second
	// urlVariable is the default of --api. Without it, that is apiVariable, where serve listens.
	urlVariable = config.VariablePrefix + "API_URL"
	apiVariable = config.VariablePrefix + "API"
	// tokenFileVariable is the default of --api-token-file.
	tokenFileVariable = config.VariablePrefix + "API_TOKEN_FILE"
)

// APIAction is the body of a command that calls a running process.
type APIAction func(command *cobra.Command, client *httpapi.Client, arguments []string) error

// NewAPICommand returns a command with the --api flag.
func NewAPICommand(usage, summary string, validateArguments cobra.PositionalArgs, run APIAction) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: validateArguments}
	baseURL := command.Flags().String("api", "http://"+config.NewPeer(config.RoleServer).API, "base `URL` of the HTTP API of a running process (or "+urlVariable+", or "+apiVariable+")")
	tokenPath := command.Flags().String("api-token-file", "", "copy of the process's "+config.TokenFileName+" `file`, for changes from another host (or "+tokenFileVariable+")")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if text := cmp.Or(strings.TrimSpace(os.Getenv(urlVariable)), strings.TrimSpace(os.Getenv(apiVariable))); text != "" && !command.Flags().Changed("api") {
			*baseURL = text
		}
		client, err := httpapi.NewClient(*baseURL)
		if err != nil {
			return markInvalidInput(err)
		}
		if path := cmp.Or(*tokenPath, os.Getenv(tokenFileVariable)); path != "" {
			if client.Token, err = loadSecret(command, path, config.LoadToken); err != nil {
				return err
			}
		}
		err = run(command, client, arguments)
		printUpgradeWarning(command, client, err)
		return err
	}
	return command
}

// watchProcess returns a context for a request of unknown duration. It ends once
// the process has left a status request unanswered for timeout.
func watchProcess(ctx context.Context, client *httpapi.Client, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeInterval):
			}
			probeContext, cancelProbe := context.WithTimeout(ctx, timeout)
			if _, err := client.GetStatus(probeContext); errors.Is(err, context.DeadlineExceeded) {
				cancel(context.DeadlineExceeded)
			}
			cancelProbe()
		}
	}()
	return ctx, func() { cancel(nil) }
}

// AddJSONFlag adds --json to command.
func AddJSONFlag(command *cobra.Command, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print one JSON object")
}

// PrintJSON writes value as one line to the command's standard output.
func PrintJSON(command *cobra.Command, value any) error {
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}

// AddTimeoutFlag adds --timeout to command. *timeout is the default.
func AddTimeoutFlag(command *cobra.Command, timeout *time.Duration, usage string) {
	command.Flags().Var((*positiveDuration)(timeout), "timeout", usage)
}

// positiveDuration implements pflag.Value.
type positiveDuration time.Duration

func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (*positiveDuration) Type() string { return "duration" }

func (d *positiveDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed <= 0 {
		return fmt.Errorf("expected a positive duration with a unit, such as %s", d)
	}
	*d = positiveDuration(min(parsed, math.MaxInt64/2)) // commands add a margin
	return nil
}
