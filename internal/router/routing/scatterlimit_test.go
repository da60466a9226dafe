package routing

import "testing"

func TestFloodOfScatteredReadsIsRefusedBeforeProvenOnes(t *testing.T) {
	admission := &NewTracker("a", 1).Admission
	admission.weightPerSecond.Store(10_000 * queryWeight)
	admission.setCongested(true)
	scatteredCount := 0
	for admission.Admit(0) && admission.beginScatter(admission.beginRead(queryTimeout)) {
		scatteredCount++
	}
	provenCount := 0
	for ; admission.Admit(0); provenCount++ {
		admission.beginRead(queryTimeout)
	}
	if scatteredCount < 150 || provenCount < scatteredCount/3 {
		t.Errorf("%d scattered and then %d proven reads are admitted, expected about 200 and 100", scatteredCount, provenCount)
	}
}
