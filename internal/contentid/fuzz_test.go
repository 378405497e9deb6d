package contentid

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

// FuzzReadList covers Parse too, which gets each line.
func FuzzReadList(f *testing.F) {
	decode := func(data []byte) (ids []cid.Cid, err error) {
		for id, lineErr := range ReadList(bytes.NewReader(data)) {
			if lineErr == nil {
				ids = append(ids, id)
			} else if !errors.Is(lineErr, ErrInvalid) && !isCAR(data[:min(len(data), carPeekSize)]) {
				panic(lineErr) // only a read error may end the list
			}
			err = errors.Join(err, lineErr)
		}
		return ids, err
	}
	encode := func(ids []cid.Cid) (list []byte, err error) {
		for _, id := range ids {
			list, err = append(list, id.String()+"\n"...), errors.Join(err, ValidateMultihash(id.Hash()))
		}
		return list, err
	}
	codectest.FuzzFormat(f, decode, encode, []byte("\xff\xfe#\x00\n\x00"), []byte("f01550001ff"),
		[]byte("\ufeff/ipfs/QmbWqxBEKC3P8tqsKc98xmWNzrzDtRLMiMPL8wBuTGsMnR/ # comment\r\nbafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi"))
}
