package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/wayfern/wayfern/internal/httpapi"
)

// The exit codes of every command.
const (
	ExitSuccess        = 0
	ExitError          = 1
	ExitUsage          = 2
	ExitNotFound       = 3
	ExitUnavailable    = 4
	ExitVersionRefused = 5
)

// exitCoder is an error that selects its exit code.
type exitCoder interface {
	error
	ExitCode() int
}

type exitError struct {
	error
	code int
}

// ExitCode implements exitCoder.
func (e exitError) ExitCode() int { return e.code }

func (e exitError) Unwrap() error { return e.error }

func newExitError(code int, format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), code}
}

// markInvalidInput gives err, unless it is nil, the exit code ExitUsage.
func markInvalidInput(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, ExitUsage}
}

// Execute runs root, prints its error, if any, and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command) int {
	hasRun := false
	observeRuns(root, &hasRun)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return ExitSuccess
	case !hasRun: // cobra rejected the command, a flag or an argument
		root.PrintErrf("%s: %v\nRun '%s --help' for usage.\n", root.Name(), err, command.CommandPath())
		return ExitUsage
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		root.PrintErrf("%s: interrupted\n", root.Name())
		return ExitError
	}
	root.PrintErrf("%s: %v\n", root.Name(), err)
	return getExitCode(err)
}

// observeRuns sets hasRun when a command's body starts. It also makes a group
// reject a missing or unknown subcommand, which cobra reports as success.
func observeRuns(command *cobra.Command, hasRun *bool) {
	for _, child := range command.Commands() {
		observeRuns(child, hasRun)
	}
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case run != nil:
			*hasRun = true
			return run(command, arguments)
		case len(arguments) > 0:
			return cobra.NoArgs(command, arguments)
		}
		command.PrintErrln(command.UsageString())
		return errors.New("a command is required")
	}
}

func getExitCode(err error) int {
	if coder, hasCode := errors.AsType[exitCoder](err); hasCode {
		if _, isOfChildProcess := coder.(*exec.ExitError); !isOfChildProcess {
			return coder.ExitCode()
		}
	}
	if failure, isFailure := errors.AsType[*httpapi.Error](err); isFailure {
		switch failure.StatusCode {
		case http.StatusBadRequest, http.StatusUnprocessableEntity:
			return ExitUsage
		case http.StatusServiceUnavailable, http.StatusTooManyRequests:
			return ExitUnavailable
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return ExitUnavailable
	}
	return ExitError
}
