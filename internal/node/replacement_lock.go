package node

import (
	"context"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

// replacementPollInterval is the time between the reports of a ReplaceProvided that waits.
const replacementPollInterval = 100 * time.Millisecond

// replacementLocks has a lock for each group name with a running replacement.
type replacementLocks struct {
	mutex sync.Mutex
	locks map[string]*replacementLock
}

type replacementLock struct {
	// semaphore has an element while a replacement runs.
	semaphore      chan struct{}
	referenceCount int
}

// getSemaphore returns that of the group name, which is valid until release.
func (l *replacementLocks) getSemaphore(name string) (semaphore chan struct{}, release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[string]*replacementLock{}
	}
	if l.locks[name] == nil {
		l.locks[name] = &replacementLock{semaphore: make(chan struct{}, 1)}
	}
	lock := l.locks[name]
	lock.referenceCount++
	return lock.semaphore, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if lock.referenceCount--; lock.referenceCount == 0 {
			delete(l.locks, name)
		}
	}
}

// lockReplacement reports empty progress while it waits. An HTTP handler that has not read
// its body learns only by writing that its caller is gone, and would apply the list later.
func (g Group) lockReplacement(ctx context.Context, onProgress func(announce.Progress)) (unlock func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var reporter sync.WaitGroup
	ended := make(chan struct{})
	defer reporter.Wait()
	defer close(ended)
	reporter.Go(func() {
		for onProgress != nil {
			select {
			case <-ended:
				return
			case <-time.After(replacementPollInterval):
				onProgress(announce.Progress{})
			}
		}
	})
	semaphore, release := g.node.replacements.getSemaphore(g.name)
	// A single send keeps the caller's position in the channel's FIFO queue.
	select {
	case semaphore <- struct{}{}:
		return func() {
			<-semaphore
			release()
		}, nil
	case <-g.node.loop.Done():
		err = ErrClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	release()
	return nil, err
}
