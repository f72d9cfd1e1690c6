package server_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/security"
)

const browserTimeout = 2 * time.Minute

// browserPage drives one tab of headless Chromium through the DevTools protocol.
type browserPage struct {
	t                   *testing.T
	requests, responses *os.File
	reader              *bufio.Reader
	sessionID           string
	lastID              int
}

// browserResult has the result fields of all methods that the tests call.
type browserResult struct {
	TargetID, SessionID, ErrorText string
	Result                         struct{ Value any }
	ExceptionDetails               any
}

func skipWithoutPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH, so the console was not tested in a browser; .ci/run installs it", program)
		}
	}
}

// createHomeWithCertificate returns a home directory whose browser trusts the authority, and presents the certificate of user to origin.
func createHomeWithCertificate(t *testing.T, certsDirectory, user, origin string) string {
	skipWithoutPrograms(t, "openssl", "certutil", "pk12util")
	home, files := t.TempDir(), security.GetClientFiles(certsDirectory, user)
	database, bundle, profile := filepath.Join(home, ".pki/nssdb"), filepath.Join(home, "client.p12"), filepath.Join(home, "profile/Default")
	for _, arguments := range [][]string{
		{"mkdir", "-p", database, profile},
		{"openssl", "pkcs12", "-export", "-in", files.CertificatePath, "-inkey", files.KeyPath, "-out", bundle, "-passout", "pass:test"},
		{"certutil", "-d", "sql:" + database, "-N", "--empty-password"},
		{"certutil", "-d", "sql:" + database, "-A", "-n", "ca", "-t", "C,,", "-i", security.GetAuthorityFiles(certsDirectory).CertificatePath},
		{"pk12util", "-d", "sql:" + database, "-i", bundle, "-W", "test"},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	const preferences = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {%q: {"setting": {"filters": [{}]}}}}}}}`
	require.NoError(t, os.WriteFile(filepath.Join(profile, "Preferences"), fmt.Appendf(nil, preferences, origin+",*"), 0o600))
	return home
}

func startBrowser(t *testing.T, homeDirectory string) *browserPage {
	skipWithoutPrograms(t, "chromium")
	command := exec.CommandContext(t.Context(), "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server", "--remote-debugging-pipe",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+filepath.Join(homeDirectory, "profile"))
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	browserInput, requests, err := os.Pipe()
	require.NoError(t, err)
	defer browserInput.Close()
	responses, browserOutput, err := os.Pipe()
	require.NoError(t, err)
	defer browserOutput.Close()
	command.ExtraFiles, command.Env = []*os.File{browserInput, browserOutput}, append(os.Environ(), "HOME="+homeDirectory)
	// The whole process group ends with the test, so that nothing writes to the home directory during its removal.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _, _ = command.Wait(), requests.Close(), responses.Close() })

	page := &browserPage{t: t, requests: requests, responses: responses, reader: bufio.NewReader(responses)}
	targetID := page.callMethod("Target.createTarget", map[string]any{"url": "about:blank"}).TargetID
	page.sessionID = page.callMethod("Target.attachToTarget", map[string]any{"targetId": targetID, "flatten": true}).SessionID
	page.setViewportWidth(1280)
	return page
}

func (page *browserPage) callMethod(method string, parameters map[string]any) browserResult {
	page.t.Helper()
	page.lastID++
	request := map[string]any{"id": page.lastID, "method": method, "params": parameters}
	if page.sessionID != "" {
		request["sessionId"] = page.sessionID
	}
	encoded, err := json.Marshal(request)
	require.NoError(page.t, err)
	_, err = page.requests.Write(append(encoded, 0))
	require.NoError(page.t, err)
	require.NoError(page.t, page.responses.SetReadDeadline(time.Now().Add(browserTimeout)))
	for {
		message, err := page.reader.ReadBytes(0)
		require.NoError(page.t, err, method)
		var response struct {
			ID     int
			Result browserResult
			Error  any
		}
		require.NoError(page.t, json.Unmarshal(message[:len(message)-1], &response))
		if response.ID == page.lastID {
			require.Nil(page.t, response.Error, method)
			return response.Result
		}
	}
}

func (page *browserPage) setViewportWidth(width int) {
	page.callMethod("Emulation.setDeviceMetricsOverride",
		map[string]any{"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false})
}

func (page *browserPage) openURL(url string) {
	page.t.Helper()
	require.Empty(page.t, page.callMethod("Page.navigate", map[string]any{"url": url}).ErrorText)
}

func (page *browserPage) evaluateScript(script string) string {
	page.t.Helper()
	result := page.callMethod("Runtime.evaluate", map[string]any{"expression": script, "awaitPromise": true})
	require.Nil(page.t, result.ExceptionDetails, script)
	return fmt.Sprint(result.Result.Value)
}

// waitForText returns the text of the first element of selector, once it matches every pattern.
func (page *browserPage) waitForText(selector string, patterns ...string) string {
	page.t.Helper()
	for deadline := time.Now().Add(browserTimeout); ; time.Sleep(100 * time.Millisecond) {
		text := page.evaluateScript(fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))
		index := slices.IndexFunc(patterns, func(pattern string) bool { return !regexp.MustCompile(pattern).MatchString(text) })
		if index < 0 {
			return text
		}
		require.True(page.t, time.Now().Before(deadline), "%s does not match %s:\n%s", selector, patterns[index], text)
	}
}
