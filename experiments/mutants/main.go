// Command mutants injects each bug of mutants.txt alone, and runs tests until one fails. See README.md.
package main

import (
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

type mutant struct {
	// sourcePath is relative to internal/. expectedKiller is empty, PACKAGE.TEST or a profile of the simulation.
	name, sourcePath, expectedKiller string
	// edits alternates between an original text, which must occur once, and its replacement.
	edits []string
}

func parseMutants(text string) (mutants []*mutant) {
	unescaper := strings.NewReplacer(`\n`, "\n", `\t`, "\t")
	for line := range strings.SplitSeq(text, "\n") {
		switch marker, rest, _ := strings.Cut(line, " "); marker {
		case "", "#":
		case "-", "+":
			last := mutants[len(mutants)-1]
			last.edits = append(last.edits, unescaper.Replace(rest))
		default:
			sourcePath, expectedKiller, _ := strings.Cut(rest, " ")
			mutants = append(mutants, &mutant{name: marker, sourcePath: sourcePath, expectedKiller: expectedKiller})
		}
	}
	return mutants
}

// writeOverlay writes the mutated source and its overlay.json to outputDirectory.
func (mutant *mutant) writeOverlay(outputDirectory string) error {
	originalPath, err := filepath.Abs(filepath.Join("internal", mutant.sourcePath))
	contents, readErr := os.ReadFile(originalPath)
	if err = errors.Join(err, readErr); err != nil {
		return err
	}
	source, mutatedPath := string(contents), filepath.Join(outputDirectory, "mutated.go")
	for edits := mutant.edits; len(edits) > 0; edits = edits[2:] {
		if count := strings.Count(source, edits[0]); count != 1 {
			return fmt.Errorf("%s contains %q %d times, expected once", mutant.sourcePath, edits[0], count)
		}
		source = strings.Replace(source, edits[0], edits[1], 1)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: mutatedPath}}) // It cannot fail.
	return errors.Join(os.WriteFile(mutatedPath, []byte(source), 0o600),
		os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), overlay, 0o600))
}

// listStages returns the arguments of each `go test`, fastest first.
func (mutant *mutant) listStages() (stages []string) {
	const seeds = "./internal/simulation -run TestSeeds -max-failures "
	if testPackage, testName, isTest := strings.Cut(mutant.expectedKiller, "."); isTest {
		stages = []string{"./internal/" + testPackage + " -run " + testName}
	} else if mutant.expectedKiller != "" {
		return []string{seeds + *maxFailures + " -timeout 0 -seeds 32000 -seeds-of " + mutant.expectedKiller}
	}
	return append(stages, "./internal/"+path.Dir(mutant.sourcePath), seeds+"1",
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
			return failures, checkOriginal(failures)
		} else if err != nil {
			return nil, fmt.Errorf("go test %s: %w\n%s", stage, err, output)
		}
	}
	return nil, nil
}

// checkOriginal returns an error if a seed among failures also fails without the mutant.
func checkOriginal(failures []string) error {
	for _, failure := range failures {
		if words := strings.Fields(failure); words[0] == "FAILED" {
			output, err := exec.Command("go", "test", "./internal/simulation", "-run=TestSeeds", "-seeds=1", "-seed", words[2]).CombinedOutput()
			if err != nil {
				return fmt.Errorf("the original fails seed %s too: %w\n%s", words[2], err, output)
			}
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
