package heap

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func formatMapping(header, anonymousSize, swapSize string) string {
	return header + "\nRss: 8 kB\nAnonymous: " + anonymousSize + " kB\nSwap: " + swapSize + " kB\nVmFlags: rd mr\n"
}

func TestOnlyUnmodifiedReadOnlyFileMappingsAreClean(t *testing.T) {
	smaps := strings.Join([]string{
		formatMapping("1000-2000 r-xp 00000000 fe:00 7 /opt/my programs/wayfern", "0", "0"),
		formatMapping("2000-3000 r--p 00001000 fe:00 7 /opt/relocated", "4", "0"),
		formatMapping("3000-4000 r--p 00002000 fe:00 7 /opt/relocated-and-swapped", "0", "4"),
		formatMapping("4000-5000 rw-p 00003000 fe:00 7 /opt/writable", "0", "0"),
		formatMapping("5000-6000 r--p 00000000 00:00 0 [vvar]", "0", "0"),
		formatMapping("6000-7000 r--p 00000000 00:00 0", "0", "0"),
		formatMapping("7000-a000 r--p 00000000 fe:00 8 /lib/libc.so.6", "0", "0"),
		"a000-b000 r--p 00000000 fe:00 9 /lib/truncated\nRss: 8 kB\n",
	}, "")
	if actual, expected := findCleanMappings(smaps), []addressRange{{0x1000, 0x2000}, {0x7000, 0xa000}}; !slices.Equal(actual, expected) {
		t.Errorf("the clean mappings are %x, expected %x", actual, expected)
	}
}

func TestUnmappedExecutableStillRuns(t *testing.T) {
	unmapCleanPages()
	smaps, err := os.ReadFile("/proc/self/smaps")
	if mappings := findCleanMappings(string(smaps)); err != nil || len(mappings) == 0 {
		t.Errorf("this process has the clean mappings %x and the error %v, expected its executable", mappings, err)
	}
}

func FuzzFindCleanMappings(f *testing.F) {
	f.Add(formatMapping("1000-2000 r-xp 00000000 fe:00 7 /wayfern", "0", "0"))
	f.Fuzz(func(t *testing.T, smaps string) {
		if count := len(findCleanMappings(smaps)); count > strings.Count(smaps, "VmFlags:") {
			t.Errorf("%d mappings are clean, expected at most one for each that is complete", count)
		}
	})
}
