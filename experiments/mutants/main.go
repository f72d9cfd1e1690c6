// Command mutants injects each bug of mutants.txt alone, and runs tests until one fails. See README.md.
package main

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

//go:embed mutants.txt
var mutantsText string

var (
	namePattern    = flag.String("run", "", "a regular expression that selects mutants by name")
	repositoryPath = flag.String("repository", "../..", "the root of the source tree")
	maxFailures    = flag.String("max-failures", "1", "the number of failed seeds that ends the search for a mutant with a profile")
	stageCount     = flag.Int("stages", 5, "the number of test stages after which a mutant has survived")
	failurePattern = regexp.MustCompile(`(?m)^(FAILED seed .{0,110}|--- FAIL: \S+|panic: .{0,80})`)
)

// edit replaces the one occurrence of original in sourcePath, which is relative to internal/.
type edit struct{ sourcePath, original, replacement string }

type mutant struct {
	// expectedKiller is empty, PACKAGE.TEST or a profile of the simulation.
	name, expectedKiller string
	edits                []edit
}

func parseMutants(text string) (mutants []*mutant) {
	unescaper := strings.NewReplacer(`\n`, "\n", `\t`, "\t")
	var sourcePath, original string
	for line := range strings.SplitSeq(text, "\n") {
		switch marker, rest, _ := strings.Cut(line, " "); marker {
		case "", "#":
		case "@":
			sourcePath = rest
		case "-":
			original = unescaper.Replace(rest)
		case "+":
			last := mutants[len(mutants)-1]
			last.edits = append(last.edits, edit{sourcePath, original, unescaper.Replace(rest)})
		default:
			added := &mutant{name: marker}
			sourcePath, added.expectedKiller, _ = strings.Cut(rest, " ")
			mutants = append(mutants, added)
		}
	}
	return mutants
}

// writeOverlay writes the mutated sources and their overlay.json to outputDirectory.
func (mutant *mutant) writeOverlay(outputDirectory string) error {
	mutatedPaths := map[string]string{}
	for index, edit := range mutant.edits {
		originalPath := filepath.Join("internal", edit.sourcePath)
		contents, err := os.ReadFile(cmp.Or(mutatedPaths[originalPath], originalPath))
		if err != nil {
			return err
		}
		if count := strings.Count(string(contents), edit.original); count != 1 {
			return fmt.Errorf("%s contains %q %d times, expected once", originalPath, edit.original, count)
		}
		mutatedPaths[originalPath] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", index))
		mutated := strings.Replace(string(contents), edit.original, edit.replacement, 1)
		if err := os.WriteFile(mutatedPaths[originalPath], []byte(mutated), 0o600); err != nil {
			return err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": mutatedPaths}) // It cannot fail.
	return os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), overlay, 0o600)
}

// listStages returns the arguments of each `go test`, fastest first.
func (mutant *mutant) listStages() (stages []string) {
	const seeds = "./internal/simulation -run TestSeeds -max-failures "
	if testPackage, testName, isTest := strings.Cut(mutant.expectedKiller, "."); isTest {
		stages = []string{"./internal/" + testPackage + " -run " + testName}
	} else if mutant.expectedKiller != "" {
		return []string{seeds + *maxFailures + " -timeout 0 -seeds 32000 -seeds-of " + mutant.expectedKiller}
	}
	return append(stages, "./internal/"+path.Dir(mutant.edits[0].sourcePath), seeds+"1",
		"./internal/store ./internal/coordinator", "./internal/simulation -skip TestSeed")
}

// findFailures returns the failures of the first stage that fails, or none if the mutant survives.
func (mutant *mutant) findFailures() ([]string, error) {
	outputDirectory, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(outputDirectory)
	if err := mutant.writeOverlay(outputDirectory); err != nil {
		return nil, err
	}
	stages := mutant.listStages()
	for _, stage := range stages[:min(len(stages), *stageCount)] {
		arguments := []string{"test", "-vet=off", "-failfast", "-overlay", filepath.Join(outputDirectory, "overlay.json")}
		output, err := exec.Command("go", append(arguments, strings.Fields(stage)...)...).CombinedOutput()
		if failures := failurePattern.FindAllString(string(output), -1); failures != nil {
			return failures, checkOriginal(stage, failures)
		} else if err != nil {
			return nil, fmt.Errorf("go test %s: %w\n%s", stage, err, output)
		}
	}
	return nil, nil
}

// checkOriginal returns an error if one of failures, which are from stage, also occurs without the mutant.
func checkOriginal(stage string, failures []string) error {
	for _, failure := range failures {
		selection := ""
		switch words := strings.Fields(failure); {
		case words[0] == "FAILED":
			selection = " -seeds 1 -seed " + words[2]
		case failure == "--- FAIL: TestSeeds" && len(failures) > 1:
			continue
		case words[0] == "---":
			selection = " -run ^" + words[2] + "$"
		}
		if output, err := exec.Command("go", strings.Fields("test -vet=off "+stage+selection)...).CombinedOutput(); err != nil {
			return fmt.Errorf("the original fails too: %w\n%.300s", err, output)
		}
	}
	return nil
}

func main() {
	flag.Parse()
	selector, err := regexp.Compile(*namePattern)
	if err = errors.Join(err, os.Chdir(*repositoryPath), os.Setenv("GOGC", "400")); err != nil {
		log.Fatal(err)
	}
	exitCode := 0
	for _, mutant := range parseMutants(mutantsText) {
		if !selector.MatchString(mutant.name) {
			continue
		}
		startTime := time.Now()
		failures, err := mutant.findFailures()
		outcome := "killed: " + strings.Join(failures, "\n\t")
		if err != nil {
			outcome, exitCode = "INVALID: "+err.Error(), 1
		} else if failures == nil {
			outcome, exitCode = "SURVIVED", 1
		}
		fmt.Printf("%s (%.0f s) %s\n", mutant.name, time.Since(startTime).Seconds(), outcome)
	}
	os.Exit(exitCode)
}
