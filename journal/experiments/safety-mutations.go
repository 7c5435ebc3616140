//go:build ignore

// This program disables each check that safety-mutations.txt selects, one at a time, and prints the first test that
// fails. Run it from the repository root: go run journal/experiments/safety-mutations.go [PATTERN]. It changes no source file.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	workerCount = 6
	testTimeout = 150 * time.Second
)

var (
	errorPattern   = regexp.MustCompile(`^(return|err =) .*(fmt\.Errorf|errors\.New|\b[eE]rr[A-Z]|Error\{)|^panic\(`)
	checkPattern   = regexp.MustCompile(`(?i)(verify|check|validate|compare)\w*$`)
	failurePattern = regexp.MustCompile(`--- FAIL: (\w+)`)
)

// mutant replaces one expression with value, which is "false", "true", "nil" or another expression of the same type.
type mutant struct {
	rule, file, function, text string
	start, end                 int
	value                      string
	packages                   []string
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// listMutants takes the fields of one line: rule, file, function pattern, test packages, and optional replacements.
func listMutants(fields []string) (mutants []mutant) {
	source := requireValue(os.ReadFile(fields[1]))
	getText := func(node ast.Node) string {
		return strings.Join(strings.Fields(string(source[node.Pos()-1:node.End()-1])), " ")
	}
	unmatched := slices.Clone(fields[4:])
	for _, declaration := range requireValue(parser.ParseFile(token.NewFileSet(), "", source, 0)).Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || !regexp.MustCompile("^("+fields[2]+")$").MatchString(function.Name.Name) {
			continue
		}
		var addMutant func(ast.Expr, string)
		addMutant = func(e ast.Expr, value string) {
			if binary, isBinary := e.(*ast.BinaryExpr); isBinary && binary.Op == token.LOR && value == "false" {
				addMutant(binary.X, value)
				addMutant(binary.Y, value)
				return
			}
			packages := append([]string{filepath.Dir(fields[1])}, strings.Fields(fields[3])...)
			mutants = append(mutants, mutant{fields[0], fields[1], function.Name.Name, getText(e), int(e.Pos() - 1), int(e.End() - 1), value, packages})
		}
		isRefusal := func(body []ast.Stmt) bool { return len(body) > 0 && errorPattern.MatchString(getText(body[0])) }
		addCalls := func(expressions []ast.Expr) {
			for _, e := range expressions {
				if call, isCall := e.(*ast.CallExpr); isCall && len(fields) == 4 && checkPattern.MatchString(getText(call.Fun)) {
					addMutant(call, "nil")
				}
			}
		}
		ast.Inspect(function.Body, func(node ast.Node) bool {
			switch n := node.(type) {
			case ast.Expr:
				identifier, isIdentifier := n.(*ast.Ident)
				isDeclared := isIdentifier && identifier.Obj != nil && identifier.Obj.Pos() == n.Pos()
				for _, replacement := range fields[4:] {
					if value, isMatch := strings.CutPrefix(replacement, getText(n)+" => "); isMatch && !isDeclared {
						unmatched = slices.DeleteFunc(unmatched, func(text string) bool { return text == replacement })
						addMutant(n, value)
					}
				}
				if call, isCall := n.(*ast.CallExpr); isCall && slices.Contains([]string{"cmp.Or", "errors.Join"}, getText(call.Fun)) {
					addCalls(call.Args)
				}
			case *ast.ReturnStmt:
				if function.Type.Results.NumFields() == 1 && getText(function.Type.Results.List[0].Type) == "error" {
					addCalls(n.Results)
				}
			case *ast.IfStmt:
				if assignment, isAssignment := n.Init.(*ast.AssignStmt); isAssignment && len(assignment.Lhs) == 1 && getText(n.Cond) == "err != nil" {
					addCalls(assignment.Rhs)
				} else if len(fields) == 4 && isRefusal(n.Body.List) && getText(n.Cond) != "err != nil" {
					addMutant(n.Cond, "false")
				}
			case *ast.CaseClause:
				if len(fields) == 4 && len(n.List) == 1 && isRefusal(n.Body) {
					addMutant(n.List[0], "false")
				}
			}
			return true
		})
	}
	if len(mutants) == 0 || len(unmatched) > 0 {
		log.Fatalf("line %q selects %d checks, and no expression matches %q", fields, len(mutants), unmatched)
	}
	return mutants
}

// writeOverlay returns a build overlay in which the variable MUTANT selects an element of mutants.
func writeOverlay(directory string, mutants []mutant) string {
	fragments, replacements := map[string][]string{}, map[string]string{}
	addFile := func(name, text string) string {
		replacements[name] = filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		return requireValue(replacements[name], os.WriteFile(replacements[name], []byte(text), 0o600))
	}
	for index, m := range mutants {
		if fragments[m.file] == nil {
			for _, octet := range requireValue(os.ReadFile(m.file)) {
				fragments[m.file] = append(fragments[m.file], string([]byte{octet}))
			}
		}
		format := map[string]string{"false": `(activeMutant != "%d" && (%s`, "true": `(activeMutant == "%d" || (%s`, "nil": `dropError("%d", (%s`}[m.value]
		format = cmp.Or(format, `replaceValue("%d", `+m.value+`, (%s`)
		fragments[m.file][m.start] = fmt.Sprintf(format, index, fragments[m.file][m.start])
		fragments[m.file][m.end-1] += "))"
	}
	for name, parts := range fragments {
		addFile(name, strings.Join(parts, ""))
		addFile(filepath.Dir(name)+"/mutant.go", "package "+filepath.Base(filepath.Dir(name))+`; import "os"; var activeMutant = os.Getenv("MUTANT")
			func dropError(mutant string, err error) error { if mutant == activeMutant { return nil }; return err }
			func replaceValue[T any](mutant string, replacement, value T) T { if mutant == activeMutant { return replacement }; return value }`)
	}
	return addFile("overlay.json", string(requireValue(json.Marshal(map[string]any{"Replace": replacements}))))
}

// findFailingTest tries the tests of rule first, and then those of other safety rules. A timeout is no failure.
func findFailingTest(binaries map[string]string, index int, rule string, packages []string) string {
	for _, selection := range []string{"-test.run=^Test" + rule + "[A-Z]", "-test.run=^TestS[0-9]", "-test.skip=^TestS[0-9]"} {
		for _, name := range packages {
			ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
			command := exec.CommandContext(ctx, binaries[name], "-test.failfast", selection)
			command.Dir, command.Env = name, append(os.Environ(), fmt.Sprint("MUTANT=", index), "GOMAXPROCS=2", "RAPID_NOFAILFILE=true")
			output, err := command.CombinedOutput()
			isTimedOut := ctx.Err() != nil
			cancel()
			if match := failurePattern.FindSubmatch(output); match != nil {
				return string(match[1])
			} else if err != nil && !isTimedOut {
				return "panic in " + name
			}
		}
	}
	return "SURVIVED"
}

func main() {
	var mutants []mutant
	for line := range strings.Lines(string(requireValue(os.ReadFile("journal/experiments/safety-mutations.txt")))) {
		if !strings.HasPrefix(line, "#") {
			mutants = append(mutants, listMutants(regexp.MustCompile(` *; *`).Split(strings.TrimSpace(line), -1))...)
		}
	}
	pattern := regexp.MustCompile(strings.Join(os.Args[1:], "|"))
	describeMutant := func(m mutant) string { return strings.Join([]string{m.rule, m.file, m.function, m.text}, "\t") }
	mutants = slices.DeleteFunc(mutants, func(m mutant) bool { return !pattern.MatchString(describeMutant(m)) })
	log.Printf("%d mutants", len(mutants))
	directory := requireValue(os.MkdirTemp("", "mutants"))
	defer os.RemoveAll(directory)
	overlay, binaries := writeOverlay(directory, mutants), map[string]string{}
	for _, m := range mutants {
		for _, name := range m.packages {
			if binaries[name] == "" {
				binaries[name] = filepath.Join(directory, filepath.Base(name)+".test")
				if output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binaries[name], "./"+name).CombinedOutput(); err != nil {
					log.Fatalf("build %s: %v\n%s", name, err, output)
				}
			}
		}
	}
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for name := range binaries {
		workers.Go(func() error {
			if test := findFailingTest(binaries, -1, "S0", []string{name}); test != "SURVIVED" {
				return fmt.Errorf("%s fails without a mutant", test)
			}
			return nil
		})
	}
	for index, m := range mutants {
		workers.Go(func() error {
			_, err := fmt.Printf("%s\t%s\n", findFailingTest(binaries, index, m.rule, m.packages), describeMutant(m))
			return err
		})
	}
	requireValue(0, workers.Wait())
}
