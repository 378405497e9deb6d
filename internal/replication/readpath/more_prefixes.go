package readpath

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxAnswersSize ends the answers of one reply, which then mostly needs no QUIC stream.
	maxAnswersSize = 48 << 10
	// digestCost is what a digest adds to that size. It is above its 6 bytes, in order to bound the keys that a request visits.
	digestCost = 32
)

// morePrefixesRead answers wire.Read.MorePrefixes one after the other, each as a query of its own.
// It stops at the first that fails or has another context, so the reply's context is that of all its answers.
type morePrefixesRead struct {
	handler   *ReadHandler
	query     wire.Query
	read      wire.Read
	remaining []keyspace.Prefix
	reply     *wire.QueryReply
	send      func(wire.Message)
	// next receives the answer for one prefix.
	next wire.QueryReply
	size int
}

// AnswerAll is Answer that also answers wire.Read.MorePrefixes, as far as one reply can.
func (h *ReadHandler) AnswerAll(query *wire.Query, reply *wire.QueryReply, send func(wire.Message)) {
	if query.Read == nil || len(query.Read.MorePrefixes) == 0 || len(query.Read.Multihash) > 0 || query.Read.OmitsHashes || reply.IsRefused {
		h.Answer(query, reply, send)
		return
	}
	r := &morePrefixesRead{handler: h, query: *query, read: *query.Read, remaining: query.Read.MorePrefixes, reply: reply, send: send}
	r.query.Read, r.query.NeedsView = &r.read, false
	h.Answer(query, reply, func(message wire.Message) {
		if message != wire.Message(reply) {
			send(message)
			return
		}
		first := reply.GetAnswer()
		r.size, reply.MoreAnswers = getAnswerCost(&first), make([]wire.PrefixAnswer, 0, len(r.remaining))
		r.answerNext()
	})
}

func (r *morePrefixesRead) answerNext() {
	if len(r.remaining) == 0 || r.size >= maxAnswersSize {
		r.send(r.reply)
		return
	}
	r.query.Prefix, r.remaining, r.next = r.remaining[0], r.remaining[1:], wire.QueryReply{}
	r.handler.Answer(&r.query, &r.next, r.addAnswer)
}

func (r *morePrefixesRead) addAnswer(message wire.Message) {
	next, isReply := message.(*wire.QueryReply)
	if first := &r.reply.Context; !isReply || next.Context.ViewEpoch != first.ViewEpoch || next.Context.PolicySequence != first.PolicySequence {
		r.send(r.reply)
		return
	}
	r.reply.MoreAnswers = append(r.reply.MoreAnswers, next.GetAnswer())
	r.size += getAnswerCost(&r.reply.MoreAnswers[len(r.reply.MoreAnswers)-1])
	r.answerNext()
}

func getAnswerCost(answer *wire.PrefixAnswer) int {
	cost := digestCost * len(answer.Digests)
	if len(answer.Groups) > 0 || answer.Standing != nil || answer.Filter != nil {
		cost += codec.GetSize(answer)
	}
	return cost
}
