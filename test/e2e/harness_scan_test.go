package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// listContentForms returns byte strings whose presence would reveal the multihash of id.
func listContentForms(t *testing.T, id string) [][]byte {
	t.Helper()
	parsed := decodeCID(t, id)
	hash := parsed.Hash()
	decoded, err := multihash.Decode(hash)
	requireNoError(t, err)
	// Half of the digest also matches a truncated or prefix-compressed copy.
	halves := slices.Collect(slices.Chunk(decoded.Digest, len(decoded.Digest)/2))
	texts := []string{
		hash.B58String(), // also the CIDv0
		base64.RawStdEncoding.EncodeToString(hash[:33]),
		base64.RawURLEncoding.EncodeToString(hash[:33]),
		strings.Trim(fmt.Sprintf("%d", decoded.Digest), "[]"),
		strings.Trim(fmt.Sprintf("%q", decoded.Digest), `"`),
	}
	for _, half := range halves {
		texts = append(texts, string(half), hex.EncodeToString(half), strings.ToUpper(hex.EncodeToString(half)))
	}
	for _, encoding := range []multibase.Encoding{multibase.Base32, multibase.Base32Upper, multibase.Base36, multibase.Base58BTC, multibase.Base64} {
		for _, encoded := range [][]byte{hash, parsed.Bytes(), cid.NewCidV1(cid.DagProtobuf, hash).Bytes()} {
			text, err := multibase.Encode(encoding, encoded)
			requireNoError(t, err)
			texts = append(texts, text[1:])
		}
	}
	forms := make([][]byte, len(texts))
	for index, text := range texts {
		forms[index] = []byte(text)
	}
	return forms
}

func containsAny(data []byte, forms [][]byte) bool {
	return slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(data, form) })
}

func getStoreDirectory(server devnet.Peer, version keyspace.Version) string {
	return filepath.Join(server.DataDirectory, "store", fmt.Sprintf("v%d", version))
}

// readFiles returns the content of every file at or under root, by path.
func readFiles(t *testing.T, root string) map[string][]byte {
	t.Helper()
	contents := map[string][]byte{}
	requireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// readStoreRows returns all keys and values in a store of a stopped server. Unlike
// the bytes of its files, they are not compressed.
func readStoreRows(t *testing.T, server devnet.Peer, version keyspace.Version) (rows []byte) {
	t.Helper()
	database, err := disk.OpenDatabase(vfs.Default, getStoreDirectory(server, version), fmt.Sprintf("the records of keyspace v%d", version))
	requireNoError(t, err)
	defer database.Close()
	requireNoError(t, database.View(func(reader kv.Reader) {
		for key, value := range reader.Scan(nil, []byte{0xff}) {
			rows = append(append(rows, key...), value...)
		}
	}))
	return rows
}
