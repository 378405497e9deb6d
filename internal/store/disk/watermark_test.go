package disk

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestLogThatIsLostWithThePowerIsNoticed(t *testing.T) {
	t.Parallel()
	const directory = "/peer/database"
	fileSystem := vfs.NewCrashableMem()
	config := databaseConfig{fileSystem: fileSystem, directory: directory, content: "a test", tune: func(*pebble.Options) {}}
	d, err := openDatabase(config, 0)
	storetest.RequireNoError(t, err)
	defer d.Close()
	var updates sync.WaitGroup
	for index := range 20 {
		updates.Go(func() {
			if err := d.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set([]byte{'~', byte(index)}, nil) }); err != nil {
				t.Error(err)
			}
		})
	}
	updates.Wait()

	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	if number, err := readWatermark(crashed, directory); err != nil || number != d.updateNumber {
		t.Errorf("after a loss of power the watermark is %d with error %v, expected %d", number, err, d.updateNumber)
	}
	names, err := crashed.List(directory)
	storetest.RequireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			storetest.RequireNoError(t, crashed.Remove(crashed.PathJoin(directory, name)))
		}
	}
	config.fileSystem = crashed
	if _, err := openDatabase(config, 0); !errors.Is(err, ErrDamaged) {
		t.Errorf("a database without its confirmed updates opened with error %v", err)
	}
}
