package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/store"
)

// MaxGroupNameLength is in bytes.
const MaxGroupNameLength = 255

// ErrInvalidGroupName is wrapped by the errors of ValidateGroupName.
var ErrInvalidGroupName = errors.New("invalid group name")

// ValidateGroupName refuses "", which an unset variable of a script would give.
func ValidateGroupName(name string) error {
	if name == "" || len(name) > MaxGroupNameLength || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name {
		return fmt.Errorf("%w %.80q, expected 1 to %d bytes of UTF-8, without control characters or surrounding spaces", ErrInvalidGroupName, name, MaxGroupNameLength)
	}
	return nil
}

// Group is a set of a node's provided ids. An id stays provided while it is in any group.
// Its methods are those of Node, for this group alone.
type Group struct {
	node *Node
	// name is "" for the ids that were provided without one.
	name string
	// isAll makes withdrawals and listings cover every group.
	isAll bool
}

// GetGroup returns the group name, which exists while it has ids.
func (n *Node) GetGroup(name string) (Group, error) {
	return Group{node: n, name: name}, ValidateGroupName(name)
}

func (n *Node) getAllGroups() Group { return Group{node: n, isAll: true} }

func (g Group) getEditor() store.Editor {
	if g.isAll {
		return g.node.catalog
	}
	return g.node.catalog.GetGroup(g.name)
}

func (g Group) includes(buffer *inputBuffer) bool { return g.isAll || buffer.groupName == g.name }

// ProvideStream is Node.ProvideStream.
func (g Group) ProvideStream(ctx context.Context, multihashes iter.Seq2[[]byte, error], timeout time.Duration, onProgress func(announce.Progress)) (announce.Progress, error) {
	return g.node.provideStream(ctx, g, multihashes, timeout, onProgress)
}

// Withdraw takes multihashes out of the group. It withdraws and counts those that are in no other.
func (g Group) Withdraw(ctx context.Context, multihashes [][]byte) (withdrawnCount int, err error) {
	return g.node.withdraw(ctx, g, (*announce.Provider).WithdrawWith, multihashes)
}

// WithdrawAtExpiry is Withdraw as in Node.WithdrawAtExpiry.
func (g Group) WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (withdrawnCount int, err error) {
	return g.node.withdraw(ctx, g, (*announce.Provider).WithdrawAtExpiryWith, multihashes)
}

// WithdrawAll passes the whole group to withdraw, in parts, with the ids that earlier calls have yet to add. That is Withdraw or
// WithdrawAtExpiry, or calls one. After an error or a crash, the group has the rest, and the call can be repeated.
func (g Group) WithdrawAll(ctx context.Context, withdraw func(context.Context, [][]byte) (int, error)) (withdrawnCount int, err error) {
	for part, err := range g.listMembers(ctx, func([]byte) bool { return false }) {
		count := 0
		if err == nil {
			count, err = withdraw(ctx, part)
		}
		if withdrawnCount += count; err != nil {
			return withdrawnCount, err
		}
	}
	return withdrawnCount, nil
}

// CountKept returns how many distinct multihashes are provided, and how many of those no named group has.
func (g Group) CountKept(ctx context.Context, multihashes [][]byte) (keptCount, ungroupedCount int, err error) {
	distinct := slices.CompactFunc(slices.SortedFunc(slices.Values(multihashes), bytes.Compare), bytes.Equal)
	var groupNames [][]string
	err = g.node.readCatalog(ctx, func() (err error) {
		groupNames, err = g.node.catalog.GetGroupNames(distinct)
		return err
	})
	for _, names := range groupNames {
		if len(names) > 0 {
			keptCount++
		}
		if slices.Equal(names, []string{""}) {
			ungroupedCount++
		}
	}
	return keptCount, ungroupedCount, err
}

// ListProvided yields a named group in parts, in no meaningful order. An error ends it.
func (g Group) ListProvided(ctx context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for serial := uint64(0); ; {
			var part [][]byte
			err := g.node.readCatalog(ctx, func() (err error) {
				part, serial, err = g.node.catalog.ListGroup(g.name, serial, announce.MaxCallSize)
				return err
			})
			if !yield(part, err) || err != nil || serial == 0 {
				return
			}
		}
	}
}

// ListGroups yields the named groups in ascending order, in parts. An error ends it.
func (n *Node) ListGroups(ctx context.Context) iter.Seq2[[]store.GroupSize, error] {
	return func(yield func([]store.GroupSize, error) bool) {
		for after := ""; ; {
			var part []store.GroupSize
			err := n.readCatalog(ctx, func() (err error) {
				part, err = n.catalog.ListGroupSizes(after, announce.MaxCallSize)
				return err
			})
			if !yield(part, err) || err != nil || len(part) < announce.MaxCallSize {
				return
			}
			after = part[len(part)-1].Name
		}
	}
}

// readCatalog runs read on the caller's goroutine.
func (n *Node) readCatalog(ctx context.Context, read func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := read()
	if closedErr := n.checkOpen(); closedErr != nil {
		return closedErr
	}
	return err
}
