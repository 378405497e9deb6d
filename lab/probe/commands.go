package main

import (
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/lab/history"
)

// commandState is the part of one poll's status that operator commands change.
type commandState struct {
	sequence             uint64
	target               migration.Phase
	isHeld, isOldAllowed bool
	pollStart            history.Time
}

func newCommandState(sequence uint64, governor *migration.Status, pollStart history.Time) *commandState {
	state := &commandState{
		sequence: sequence, target: governor.Phase, isHeld: governor.Held,
		isOldAllowed: governor.OldWrites == nil || governor.OldWrites.IsResuming, pollStart: pollStart,
	}
	if governor.PendingPhase != nil {
		state.target = *governor.PendingPhase
	}
	return state
}

// inferCommands names the commands between two polls by their effects, since the API
// only counts them. An effect without a counted command stays a violation.
func inferCommands(previous, current *commandState) (commands []history.Command) {
	isSteppedBack := current.isHeld && current.target < previous.target
	for target := previous.target; isSteppedBack && target > current.target; target-- {
		commands = append(commands, history.CommandStepBack)
	}
	if current.isOldAllowed && !previous.isOldAllowed {
		commands = append(commands, history.CommandResumeV1Writes)
	}
	if previous.isHeld && !current.isHeld {
		commands = append(commands, history.CommandReleasePhase)
	} else if current.isHeld && !previous.isHeld && !isSteppedBack {
		commands = append(commands, history.CommandHoldPhase)
	}
	return commands[:min(uint64(len(commands)), current.sequence-previous.sequence)]
}

// recordCommands ignores the status of a deposed leader, which may lack commands.
func (w *watcher) recordCommands(current *commandState) {
	previous := w.commands
	if previous != nil && current.sequence < previous.sequence {
		return
	}
	if w.commands = current; previous == nil {
		return
	}
	for index, command := range inferCommands(previous, current) {
		event := history.Event{Operator: &history.Operator{Command: command, ID: int(previous.sequence) + index + 1}}
		if command != history.CommandHoldPhase {
			w.recordEvent(previous.pollStart, event)
		}
		if command == history.CommandHoldPhase || command == history.CommandStepBack {
			w.recordEvent(w.getTime(), event)
		}
	}
}
