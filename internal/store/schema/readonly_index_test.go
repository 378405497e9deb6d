package schema_test

import (
	"errors"
	"testing"

	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestCurrentIndexNeedsNoUpdate(t *testing.T) {
	database := &interruptedDatabase{Database: kv.NewMemory()}
	catalog, err := schema.OpenCatalog(database)
	storetest.RequireNoError(t, err)
	_, addErr := catalog.Add(newMultihashes(0, 1), 1, nil)
	_, indexErr := catalog.UpdateIndex(v2.Scheme{})
	storetest.RequireNoError(t, errors.Join(addErr, indexErr))
	database.remainingCount, database.beforeUpdate = 1, func() error { return errors.New("the disk is full") }
	if isCurrent, err := catalog.UpdateIndex(v2.Scheme{}); !isCurrent || err != nil {
		t.Fatalf("UpdateIndex returned %v and %v, expected true", isCurrent, err)
	}
}
