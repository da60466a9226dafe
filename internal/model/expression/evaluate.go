package expression

import (
	"math"
	"slices"
)

// operation replaces its operands, which are the top columns of the stack, with its result.
type operation uint8

// The operations, by their number of operands.
const (
	operationConstant operation = iota
	operationVariable

	operationNegate
	operationNot
	operationLog2
	operationExp
	operationSqrt
	operationAbs
	operationAge

	operationAdd
	operationSubtract
	operationMultiply
	operationDivide
	operationPower
	operationMin
	operationMax
	operationLess
	operationLessOrEqual
	operationGreater
	operationGreaterOrEqual
	operationEqual
	operationNotEqual
	operationAnd
	operationOr

	operationSelect
)

func (o operation) countOperands() int {
	switch {
	case o < operationNegate:
		return 0
	case o < operationAdd:
		return 1
	case o < operationSelect:
		return 2
	default:
		return 3
	}
}

// estimateNanoseconds returns the cost of the operation for one row.
func (o operation) estimateNanoseconds() int {
	switch o {
	case operationPower:
		return 50
	case operationLog2, operationExp:
		return 15
	default:
		return 2
	}
}

type instruction struct {
	operation operation
	variable  int // An index in Program.Variables.
	constant  float64
}

// EstimateNanoseconds returns the cost of evaluating the program for one row.
func (p *Program) EstimateNanoseconds() (nanoseconds int) {
	for _, step := range p.instructions {
		nanoseconds += step.operation.estimateNanoseconds()
	}
	return nanoseconds
}

// Inputs supplies the variables of an evaluation.
type Inputs interface {
	// LoadColumn stores the value of Program.Variables[variable] for each row in column.
	LoadColumn(column []float64, variable int)
	// ChargeTime receives the estimated cost of each step before it runs. It returns false to stop the evaluation.
	ChargeTime(nanoseconds int) bool
}

// Evaluator runs programs and reuses its memory. The zero value is ready to use.
type Evaluator struct{ stack []float64 }

// Evaluate returns the value of program for each of rowCount rows, which is valid until the next call.
// age_seconds counts up to nowSeconds, a Unix time. isComplete is false if inputs stopped the evaluation.
func (e *Evaluator) Evaluate(program *Program, inputs Inputs, rowCount int, nowSeconds float64) (values []float64, isComplete bool) {
	e.stack = slices.Grow(e.stack[:0], program.stackSize*rowCount)[:program.stackSize*rowCount]
	getColumn := func(position int) []float64 { return e.stack[position*rowCount:][:rowCount] }
	height := 0
	for _, step := range program.instructions {
		if !inputs.ChargeTime(rowCount * step.operation.estimateNanoseconds()) {
			return nil, false
		}
		operandCount := step.operation.countOperands()
		height += 1 - operandCount
		switch result := getColumn(height - 1); {
		case step.operation == operationConstant:
			Fill(result, step.constant)
		case step.operation == operationVariable:
			inputs.LoadColumn(result, step.variable)
		case operandCount == 1:
			applyUnary(step.operation, result, nowSeconds)
		case operandCount == 2:
			applyBinary(step.operation, result, getColumn(height))
		default:
			selectValues(result, getColumn(height), getColumn(height+1))
		}
	}
	return getColumn(0), true
}

// Fill sets every element of column to value.
func Fill(column []float64, value float64) {
	for row := range column {
		column[row] = value
	}
}

func toNumber(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// mapColumn and combineColumns are inlined together with their function, so each operation is a loop without calls.
func mapColumn(column []float64, compute func(float64) float64) {
	for row, value := range column {
		column[row] = compute(value)
	}
}

func combineColumns(left, right []float64, compute func(a, b float64) float64) {
	for row, value := range right[:len(left)] {
		left[row] = compute(left[row], value)
	}
}

func applyUnary(applied operation, column []float64, nowSeconds float64) {
	switch applied {
	case operationNegate:
		mapColumn(column, func(a float64) float64 { return -a })
	case operationNot:
		mapColumn(column, func(a float64) float64 { return toNumber(a == 0) })
	case operationLog2:
		mapColumn(column, math.Log2)
	case operationExp:
		mapColumn(column, math.Exp)
	case operationSqrt:
		mapColumn(column, math.Sqrt)
	case operationAbs:
		mapColumn(column, math.Abs)
	case operationAge:
		mapColumn(column, func(a float64) float64 { return nowSeconds - a })
	}
}

func applyBinary(applied operation, left, right []float64) {
	switch applied {
	case operationAdd:
		combineColumns(left, right, func(a, b float64) float64 { return a + b })
	case operationSubtract:
		combineColumns(left, right, func(a, b float64) float64 { return a - b })
	case operationMultiply:
		combineColumns(left, right, func(a, b float64) float64 { return a * b })
	case operationDivide:
		combineColumns(left, right, func(a, b float64) float64 { return a / b })
	case operationPower:
		combineColumns(left, right, math.Pow)
	case operationMin:
		combineColumns(left, right, func(a, b float64) float64 { return min(a, b) })
	case operationMax:
		combineColumns(left, right, func(a, b float64) float64 { return max(a, b) })
	case operationLess:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a < b) })
	case operationLessOrEqual:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a <= b) })
	case operationGreater:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a > b) })
	case operationGreaterOrEqual:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a >= b) })
	case operationEqual:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a == b) })
	case operationNotEqual:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a != b) })
	case operationAnd:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a != 0 && b != 0) })
	case operationOr:
		combineColumns(left, right, func(a, b float64) float64 { return toNumber(a != 0 || b != 0) })
	}
}

// selectValues replaces each condition with the value that it selects. The other value, finite or not, has no effect.
func selectValues(conditions, ifTrue, ifFalse []float64) {
	for row, condition := range conditions {
		if condition != 0 {
			conditions[row] = ifTrue[row]
		} else {
			conditions[row] = ifFalse[row]
		}
	}
}
