package tier

import (
	"math"
	"testing"
)

func TestLossBudgetLimitsTheMeanLoss(t *testing.T) {
	const pageCount = 20_000
	for _, losses := range [][]float64{{0.01}, {0.1}, {0, 0.19}, {0.03, 0.15, 0.5, math.Inf(1)}} {
		var budget lossBudget
		lossSum := 0.0
		for page := range pageCount {
			loss := losses[page%len(losses)]
			isAdmitted := budget.admitLoss(loss)
			if isAdmitted {
				lossSum += loss
			}
			if (isAdmitted && loss > maxPageLoss) || (!isAdmitted && loss <= maxMeanLoss) {
				t.Fatalf("admitLoss(%g) = %t", loss, isAdmitted)
			}
		}
		if mean := lossSum / pageCount; mean == 0 || mean > 1.2*maxMeanLoss {
			t.Errorf("pages with the losses %v lose %g on average, expected more than 0 and about %g at most", losses, mean, maxMeanLoss)
		}
	}
}
