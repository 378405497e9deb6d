package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
)

var metricsAddressPattern = regexp.MustCompile(`msg="serving metrics" address=(\S+)`)

func readDeployFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy", name))
	requireNoError(t, err)
	return string(content)
}

// enableMetricsListeners restarts every peer with metrics_listen, and returns the addresses by name.
func enableMetricsListeners(network *testNetwork) map[string]string {
	t, peers, addresses := network.t, network.getStatus().Peers, map[string]string{}
	for _, peer := range peers {
		path := filepath.Join(peer.DataDirectory, config.PeerFileName)
		settings, err := config.LoadPeer(path)
		settings.MetricsListen = "127.0.0.1:0"
		requireNoError(t, errors.Join(err, config.SavePeer(path, settings)))
	}
	network.killPeers(peers...)
	network.runDevnet("up")
	for _, peer := range peers {
		log, err := os.ReadFile(peer.LogFile)
		requireNoError(t, err)
		addresses[peer.Name] = string(metricsAddressPattern.FindSubmatch(log)[1])
	}
	return addresses
}

// startPrometheus scrapes addresses each second, with the alert rules at a shorter time scale. It returns a function that runs a query.
func startPrometheus(t *testing.T, addresses map[string]string) (query func(expression string) []map[string]string) {
	directory := t.TempDir()
	rules := regexp.MustCompile(`for: \d+m`).ReplaceAllString(strings.ReplaceAll(readDeployFile(t, "alerts.yml"), "[5m]", "[10s]"), "for: 5s")
	configuration := "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [alerts.yml]\nscrape_configs:\n- job_name: wayfern\n  static_configs:\n"
	for name, address := range addresses {
		configuration += fmt.Sprintf("  - {targets: [%q], labels: {instance: %s}}\n", address, name)
	}
	for name, content := range map[string]string{"alerts.yml": rules, "prometheus.yml": configuration} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	address := startDaemon(t, regexp.MustCompile(`127\.0\.0\.1:[1-9]\d*`), "prometheus", "--web.listen-address=127.0.0.1:0",
		"--config.file="+filepath.Join(directory, "prometheus.yml"), "--storage.tsdb.path="+filepath.Join(directory, "data"))
	server := devnet.Peer{Name: "Prometheus", API: "http://" + address}
	waitForResponse(t, server, "/-/ready", http.StatusOK, "")
	return func(expression string) (series []map[string]string) {
		t.Helper()
		var reply struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		response := fetchPath(t, server, "/api/v1/query?query="+url.QueryEscape(expression))
		if err := json.Unmarshal([]byte(response.body), &reply); err != nil || response.statusCode != http.StatusOK {
			t.Fatalf("the query %s gives %v", expression, response)
		}
		for _, result := range reply.Data.Result {
			if result.Value[1] != "NaN" {
				series = append(series, result.Metric)
			}
		}
		return series
	}
}

func listDashboardQueries(t *testing.T) (expressions []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal([]byte(readDeployFile(t, "grafana-dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, strings.NewReplacer("$instance", ".+", "$__rate_interval", "10s").Replace(target.Expr))
		}
	}
	if len(expressions) < 25 {
		t.Fatalf("the dashboard has only the queries %q", expressions)
	}
	return expressions
}

func TestPrometheusFillsTheDashboardAndNamesOnlyTheSlowServer(t *testing.T) {
	t.Parallel()
	requireTools(t, "prometheus", "promtool")
	network := startNetwork(t, "--servers 12 --clients 1 --upgraded 1 --hold")
	addresses := enableMetricsListeners(network)
	query, client, servers := startPrometheus(t, addresses), network.getPeers(roleClient)[0], network.getPeers(roleServer)
	records := provideRecords(t, 3, client)
	sendLoad := func() {
		requireFound(t, records, client)
		requireNotFound(t, newCID(), client)
	}
	for _, expression := range listDashboardQueries(t) {
		waitUntil(t, func() error {
			if sendLoad(); len(query(expression)) == 0 {
				return fmt.Errorf("the query %s has no result", expression)
			}
			return nil
		})
	}
	for _, peer := range (devnet.Peers{client, servers[0], network.getPeers(roleCoordinator)[0]}) {
		path := filepath.Join(t.TempDir(), "metrics.txt")
		requireNoError(t, os.WriteFile(path, []byte(fetchPath(t, peer, "/metrics").body), 0o600))
		runTool(t, ".", "sh", "-c", `promtool check metrics <"$0"`, path)
	}

	// One server crashes, as churn has it, and another is stopped for four fifths of the time.
	network.killPeers(servers[1])
	slow, stopSlowing := servers[0], make(chan struct{})
	defer func() { stopSlowing <- struct{}{} }()
	go func() {
		for {
			_ = syscall.Kill(slow.PID, syscall.SIGSTOP) // the alert below shows the effect
			time.Sleep(400 * time.Millisecond)
			_ = syscall.Kill(slow.PID, syscall.SIGCONT)
			select {
			case <-stopSlowing:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	waitUntil(t, func() error {
		sendLoad()
		// The machine that runs the test may have a full disk.
		if alerts := query(`ALERTS{alertstate="firing", alertname!="WayfernDiskNearlyFull"}`); len(alerts) != 1 || alerts[0]["alertname"] != "WayfernServerSlow" || alerts[0]["instance"] != slow.Name {
			return fmt.Errorf("the alerts are %v, expected only WayfernServerSlow for %s", alerts, slow.Name)
		}
		return nil
	})
}

func TestMetricsListenerServesNoPartOfTheAPI(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 3 --clients 1 --coordinators 1 --upgraded 1 --hold")
	addresses, client := enableMetricsListeners(network), network.getPeers(roleClient)[0]
	listener := devnet.Peer{Name: "the metrics listener", API: "http://" + addresses[client.Name]}
	for range 200 {
		idle, err := net.Dial("tcp", addresses[client.Name])
		requireNoError(t, err)
		defer idle.Close()
	}
	waitForResponse(t, listener, "/metrics", http.StatusOK, "wayfern_disk_available_bytes")
	waitForResponse(t, listener, "/healthz", http.StatusOK, "")
	waitForResponse(t, listener, "/readyz", http.StatusOK, "")
	token, err := config.LoadToken(filepath.Join(client.DataDirectory, config.TokenFileName))
	requireNoError(t, err)
	for _, route := range []string{"GET /", "GET /api/v1/status", "GET /routing/v1/providers/" + newCID(), "GET /debug/pprof/", "POST /api/v1/stop", "POST /metrics"} {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, listener.API+path, nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if body, _ := io.ReadAll(response.Body); response.Body.Close() != nil || response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s gives %d %s, expected 400", route, response.StatusCode, body)
		}
	}

	network.killPeers(client)
	serve := []string{"serve", "--data-dir", client.DataDirectory, "--metrics-listen"}
	checkExit(t, runCommand(t, newVersion, append(serve, "4190")...), 2, "metrics_listen")
	checkExit(t, runCommand(t, newVersion, append(serve, addresses[network.getPeers(roleServer)[0].Name])...), 1, "open metrics_listen")
}

// formatChurnTest returns a promtool test of 3 hours, in which each of serverCount servers is replaced 0.3 times an hour, and
// then copies for 10 minutes. Crashed servers stay in the list of targets. A share of all servers is lost after 2 hours.
func formatChurnTest(serverCount int, lostShare float64, expectedAlerts string) string {
	const minuteCount, lossMinute, joinMinuteCount = 180, 120, 10
	random, text := rand.New(rand.NewPCG(uint64(serverCount), 0)), "- interval: 1m\n  input_series:\n  - {series: wayfern_coordinator_leader, values: 1x180}\n"
	for slot := range serverCount {
		endMinute := minuteCount
		if float64(slot) < lostShare*float64(serverCount) {
			endMinute = lossMinute
		}
		for start := 0; start < endMinute; {
			lifetime := min(int(math.Ceil(random.ExpFloat64()*60/0.3)), endMinute-start)
			joinTime := min(start, joinMinuteCount, lifetime)
			addSeries := func(name, labels, running, stopped string) {
				text += fmt.Sprintf("  - {series: '%s{instance=\"%d-%d\"%s}', values: %s%s%s}\n", name, slot, start, labels, strings.Repeat("_ ", start), running, stopped)
			}
			addSeries("up", `,job="wayfern"`, strings.Repeat("1 ", lifetime), "0x180")
			addSeries("wayfern_build_info", `,role="server"`, strings.Repeat("1 ", lifetime), "stale")
			addSeries("wayfern_ready", "", strings.Repeat("0 ", joinTime)+strings.Repeat("1 ", lifetime-joinTime), "stale")
			start += lifetime
		}
	}
	return text + "  promql_expr_test:\n  - expr: count by (alertname) (max_over_time(ALERTS{alertstate=\"firing\"}[3h]))\n    eval_time: 179m\n    exp_samples: [" + expectedAlerts + "]\n"
}

func TestAlertsIgnoreChurnButNotTheLossOfASite(t *testing.T) {
	t.Parallel()
	requireTools(t, "promtool")
	const lossAlert = `{labels: '{alertname="WayfernServersLost"}', value: 1}`
	directory := t.TempDir()
	tests := []string{
		"rule_files: [alerts.yml]\ntests:\n",
		formatChurnTest(20, 0, ""), formatChurnTest(500, 0, ""), formatChurnTest(20, 0.4, lossAlert), formatChurnTest(500, 0.15, lossAlert),
	}
	for name, content := range map[string]string{"alerts.yml": readDeployFile(t, "alerts.yml"), "churn.yml": strings.Join(tests, "")} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	runTool(t, directory, "promtool", "test", "rules", "churn.yml")
}
