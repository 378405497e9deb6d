package flow

import "time"

// repeatStep is for each reply. A round of 4 operations thus changes the limit by 1.
const repeatStep = 1.0 / (smallLimit * repliesPerOperation)

// repeatWindow admits the operations that have given up their slots, and now have as much
// work as a new one. One event, such as a change of membership, can wake all of them.
type repeatWindow struct {
	Window
	limit float64
}

// SubmitRepeat is Submit for such an operation. It is never refused, and gets only the
// capacity that new operations leave: its limit falls to 1 unless replies are well below prompt.
func (l *Limiter) SubmitRepeat(start func(release func())) (cancel func()) {
	if w := &l.repeats; w.GetLoad() == 0 {
		w.limit = smallLimit
		w.SetLimit(smallLimit)
	}
	return l.repeats.Submit(1, start)
}

func (w *repeatWindow) addReply(queueDelay time.Duration) {
	if w.GetWaitingCount() == 0 {
		return
	}
	if queueDelay < PromptDelay/2 {
		w.limit += repeatStep
	} else {
		w.limit = max(w.limit-smallLimit*repeatStep, 1)
	}
	w.SetLimit(int(w.limit))
}
