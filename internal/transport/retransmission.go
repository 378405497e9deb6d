package transport

import "time"

// RetransmissionModel is the client's retransmission policy for a caller that
// models the packets, as the simulator does. Server identifies a session. The zero
// value is ready.
type RetransmissionModel[Server comparable] struct {
	timeouts timeoutPolicy
	budget   retransmitBudget
	sessions map[Server]rttEstimator
}

// GetTimeout returns the retransmission timeout after timeoutCount consecutive timeouts.
func (m *RetransmissionModel[Server]) GetTimeout(server Server, options *CallOptions, timeoutCount int) time.Duration {
	rtt := m.sessions[server]
	return m.timeouts.getTimeout(&rtt, options, timeoutCount)
}

// GetPostponement returns how much longer a call that has timed out after silence must
// wait, or 0 if it may transmit.
func (m *RetransmissionModel[Server]) GetPostponement(options *CallOptions, silence, now time.Duration) time.Duration {
	return m.budget.getPostponement(options, silence, now)
}

// RecordResponse takes whether the first response of a retransmitted call shows that nothing was lost.
func (m *RetransmissionModel[Server]) RecordResponse(options *CallOptions, wasNeedless bool, now time.Duration) {
	m.budget.recordResponse(wasNeedless && options.expectsPromptReply(), now)
}

// AddReply records the start of a reply, before AddSample.
func (m *RetransmissionModel[Server]) AddReply(server Server, options *CallOptions, timing ReplyTiming, now time.Duration) {
	rtt := m.sessions[server]
	m.timeouts.addReply(&rtt, options, timing, now)
}

// AddSample records the round trip of a response.
func (m *RetransmissionModel[Server]) AddSample(server Server, options *CallOptions, sample time.Duration) {
	rtt := m.sessions[server]
	m.timeouts.lateness.addSample(sample, rtt.getTimeout(options, 0))
	rtt.addSample(sample)
	if m.sessions == nil {
		m.sessions = map[Server]rttEstimator{}
	}
	m.sessions[server] = rtt
}
