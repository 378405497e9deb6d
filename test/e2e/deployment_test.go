package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var shellBlockPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// namespaceFlags end every process of the machines when unshare ends.
var namespaceFlags = []string{"--user", "--map-root-user", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}

// readerScript runs once the guide has announced $cid. It leaves two readers
// running through every later step: a server, which is restarted with the others,
// and a client that never gets the new network file.
const readerScript = `
wayfern init --role client --data-dir stale --network network.toml --listen 0.0.0.0:4200 --api 127.0.0.1:4280
wayfern serve --data-dir stale 2>stale.log &
wayfern status --api 127.0.0.1:4280 --wait 2m
while sleep 0.5; do
  wayfern find --json --api 127.0.0.1:4280 "$cid" | sed "s/^/client /" || true
  ssh "root@${hosts[4]}" wayfern find --json --api 127.0.0.1:4181 "$cid" | sed "s/^/server /" || true
done >>lookups.txt 2>/dev/null &
`

// phaseScript lets the coordinators sign policies with the key that is then replaced.
const phaseScript = `
timeout 120 bash -c 'until wayfern migration status --json | grep -q "^{.phase.:.new-only"; do sleep 1; done'
`

// finalScript stops two of the original coordinators, so that the new key must
// vote and sign. A server that joins then needs a view with that signature.
const finalScript = `
for host in "${hosts[@]:0:2}"; do ssh "root@$host" systemctl stop wayfern@coordinator; done
restart_servers "${hosts[3]}"
timeout 120 bash -c 'until wayfern provide bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku; do sleep 1; done'
timeout 120 bash -c 'until wayfern find bafkreie5cvv4h45feadgeuwhbcutmh6t2ceseocckahdoe6uat64zmz454; test $? = 3; do sleep 1; done'
wayfern find "$cid"
`

// followDeploymentGuide runs every command of the guide on emulated machines, with
// checks in between. hasShortTimers adds one flag, so that the phase changes too.
func followDeploymentGuide(t *testing.T, archive string, hasShortTimers bool) {
	requireTools(t, "unshare", "ip", "systemd-analyze")
	if output, err := exec.Command("unshare", append(namespaceFlags, "true")...).CombinedOutput(); err != nil {
		skipOutsideCI(t, fmt.Errorf("create namespaces: %w: %s", err, output))
	}
	guide, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "deployment.md"))
	requireNoError(t, err)
	script := "set -x\n"
	for _, block := range shellBlockPattern.FindAllStringSubmatch(string(guide), -1) {
		if script += block[1]; strings.Contains(block[1], `wayfern provide "$cid"`) {
			script += "set +x" + readerScript + "set -x\n"
			if hasShortTimers {
				script = strings.Replace(script, "init network", "init network --development", 1) + phaseScript
			}
		}
	}
	directory := t.TempDir()
	machines, err := filepath.Abs(filepath.Join("testdata", "machines.sh"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "guide.sh"), []byte(script+finalScript), 0o600))
	requireNoError(t, os.Symlink(archive, filepath.Join(directory, filepath.Base(archive))))
	defer inspectMachineLogs(t, directory)
	// With production timers the peers are idle and tolerate a busy machine.
	if hasShortTimers {
		defer acquireSlotIfScarce(t)()
	}
	runTool(t, directory, "unshare", append(namespaceFlags, "bash", machines, "./guide.sh")...)

	lookups, err := os.ReadFile(filepath.Join(directory, "lookups.txt"))
	requireNoError(t, err)
	counts := map[string]int{}
	for _, match := range regexp.MustCompile(`(?m)^(\w+) .*"outcome":"(\w+)"`).FindAllStringSubmatch(string(lookups), -1) {
		counts[match[1]+" "+match[2]]++
	}
	t.Logf("lookups by reader and outcome: %v", counts)
	if counts["client found"] == 0 || counts["server found"] == 0 || counts["client unavailable"] > 0 || strings.Contains(string(lookups), "not_found") {
		t.Error("expected the record never to be missing, and the client with the first network file always to find it")
	}
}

func inspectMachineLogs(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "machines", "*", "*.log"))
	requireNoError(t, err)
	for _, path := range paths {
		inspectLog(t, strings.TrimPrefix(path, directory), path)
	}
}
