package expression

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

// testInputs gives the variable x the row's index, and every other variable the length of its name.
type testInputs struct {
	*Program
	remainingSteps int
}

func (i *testInputs) LoadColumn(column []float64, variable int) {
	for row := range column {
		if column[row] = float64(len(i.Variables[variable].Name)); i.Variables[variable].Name == "x" {
			column[row] = float64(row)
		}
	}
}

func (i *testInputs) ChargeTime(int) bool {
	i.remainingSteps--
	return i.remainingSteps >= 0
}

func evaluateRows(program *Program) [3]float64 {
	values, _ := new(Evaluator).Evaluate(program, &testInputs{program, math.MaxInt}, 3, 100)
	return [3]float64(values)
}

func TestExpressionsHaveTheirDocumentedValues(t *testing.T) {
	for source, expected := range map[string][3]float64{
		"1 + 2 * x - 6 / 4":                {-0.5, 1.5, 3.5},
		"(1 + 2) * -x + +1e1":              {10, 7, 4},
		"8 - 4 - x":                        {4, 3, 2},
		"-2 ** x ** 2":                     {-1, -2, -16},
		"!x * 5":                           {5, 0, 0},
		"!(x * 5) + !!x * .5":              {1, 0.5, 0.5},
		"(x < 1) + 2 * (x <= 1)":           {3, 2, 0},
		"(x > 1) + 2 * (x >= 1)":           {0, 2, 3},
		"(x == 1) + 2 * (x != 0)":          {0, 3, 2},
		"0 < x < 2":                        {0, 1, 0},
		"x == 0 || x == 1 && false":        {1, 0, 0},
		"x > 0 == x > 1":                   {1, 0, 1},
		"x>1?.5:1":                         {1, 1, 0.5},
		"x * 100000000000000000000":        {0, 1e20, 2e20},
		"2 ** -x * 4 + 8 / -2 / 2 + x--1":  {3, 2, 2},
		"in + new + nil + x":               {8, 9, 10},
		"x && -3":                          {0, 1, 1},
		"x ? 1 / x : true ? 7 : 0 / 0":     {7, 1, 0.5},
		"log2(4 * 2 ** x) + exp(0)":        {3, 4, 5},
		"sqrt(9) * abs(x - 1)":             {3, 0, 3},
		"min(x, 1) + max(-1, x, 0.5) * 10": {5, 11, 21},
		"age_seconds(x)":                   {100, 99, 98},
		"1 / x":                            {math.Inf(1), 1, 0.5},
		"count + field('a//b') + field(\"é!\")\n\t+ !x": {13, 12, 12},
	} {
		program, err := Compile([]byte(source))
		if err != nil {
			t.Errorf("%s: %v", source, err)
		} else if actual := evaluateRows(program); actual != expected {
			t.Errorf("%s = %v, expected %v", source, actual, expected)
		}
	}
}

var refusedSources = map[string]string{
	" ":                 "empty",
	"2(x)":              "operator is missing",
	"1,5":               "separates the arguments",
	"x : 1":             `without a "?"`,
	"x + / x /":         "lacks an operand",
	"x ! 2":             `character 3: unexpected "!"`,
	"x + ()":            "unexpected",
	"x +":               "character 3",
	"x y":               "character 3",
	"(x":                "unexpected",
	"x // 2":            `"//"`,
	"x /* 1 */ + 2":     `"/*"`,
	"x % 2":             `"%" is not supported`,
	"x ^ 2":             `"^" is not supported`,
	"x and 1":           `"and"`,
	"x in [1]":          `"["`,
	"x in y":            `"in"`,
	"1..9":              `".9"`,
	"x.y":               `"."`,
	"x | abs()":         `"|"`,
	"x ?: 1":            `unexpected ":"`,
	"let y = 1; y":      `"="`,
	"0x10":              `"0x10"`,
	"1e999":             "range",
	"'a' == 'a'":        "not a number",
	"len('a')":          `"len" is unknown`,
	"map(x, x)":         `"map" is unknown`,
	"log(x)":            `"log" is unknown`,
	"log2(x, 2)":        "1 argument",
	"max(x)":            "at least 2",
	"field(x)":          "in quotes",
	"field('a', 'b')":   "in quotes",
	"field('unfinished": "unterminated",
}

func TestOtherSyntaxIsRefusedWithItsCause(t *testing.T) {
	for source, expected := range refusedSources {
		if _, err := Compile([]byte(source)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %s", source, err, expected)
		}
	}
}

func TestSizeAndDepthAreLimited(t *testing.T) {
	for source, isAllowed := range map[string]bool{
		strings.Repeat("x+", api.MaxExpressionDepth-1) + "x":           true,
		strings.Repeat("x+", api.MaxExpressionDepth) + "x":             false,
		"max(" + strings.Repeat("x,", api.MaxExpressionNodes-2) + "x)": true,
		"max(" + strings.Repeat("x,", api.MaxExpressionNodes-1) + "x)": false,
		strings.Repeat("-", 4000) + "x":                                false,
		strings.Repeat("(0<", 40) + "x" + strings.Repeat("<2)", 40):    false, // Each level uses the inner one twice.
		strings.Repeat("(", 900) + "x" + strings.Repeat(")", 900):      true,
		strings.Repeat("(", 2000) + "x" + strings.Repeat(")", 2000):    false,
	} {
		if _, err := Compile([]byte(source)); (isAllowed && err != nil) || (!isAllowed && !errors.Is(err, ErrTooComplex)) {
			t.Errorf("%.40s of %d bytes: error %v, expected allowed = %t", source, len(source), err, isAllowed)
		}
	}
}

func TestEvaluationStopsWhenItsTimeIsUp(t *testing.T) {
	program, err := Compile([]byte("x + x + x"))
	if err != nil {
		t.Fatal(err)
	}
	inputs := testInputs{program, 2}
	if _, isComplete := new(Evaluator).Evaluate(program, &inputs, 3, 0); isComplete || inputs.remainingSteps != -1 {
		t.Errorf("isComplete = %t with %d remaining steps, expected a stop at the third step", isComplete, inputs.remainingSteps)
	}
}

func FuzzCompile(f *testing.F) {
	for source := range refusedSources {
		f.Add(source)
	}
	f.Add("!x ? min(1, field('é'), 2) ** -age_seconds(y) : 0 < x <= 1e3 || true")
	f.Add(strings.Repeat("(0<", 40) + "x" + strings.Repeat("<2)", 40) + "(1)")
	f.Fuzz(func(t *testing.T, source string) {
		program, err := Compile([]byte(source[:min(len(source), api.MaxExpressionBytes)]))
		if err != nil {
			return
		}
		if evaluateRows(program); len(program.instructions) > 2*api.MaxExpressionNodes {
			t.Errorf("%q has %d instructions, expected at most %d", source, len(program.instructions), 2*api.MaxExpressionNodes)
		}
	})
}
