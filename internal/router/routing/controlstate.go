package routing

import "time"

// ControlState is the state of a Tracker's controllers, for metrics. Counts of reads are scaled to the default deadline.
type ControlState struct {
	QueueDelay, TimerDelay            time.Duration
	ReadLimit, ReadsInProgress        float64
	ScatterLimit, ScatteredInProgress float64
	HedgeTokens                       float64
	WriteRateLimit, UsualWriteRate    float64 // Bytes per second. A limit of 0 means none.
	LossyNodeCount                    int
}

// GetControlState returns the state at now.
func (t *Tracker) GetControlState(now time.Time) ControlState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reads, scattered := &t.Admission.reads, &t.Admission.scattered
	state := ControlState{
		QueueDelay: t.nodeWait.getLoad(), TimerDelay: t.timerDelay.getPeak(), HedgeTokens: t.hedging.tokens,
		ReadLimit: float64(reads.limit.Load()) / queryWeight, ReadsInProgress: float64(reads.inProgress.Load()) / queryWeight,
		ScatterLimit: float64(scattered.limit.Load()) / queryWeight, ScatteredInProgress: float64(scattered.inProgress.Load()) / queryWeight,
	}
	for _, peer := range t.peers {
		if peer.isLossy(now) {
			state.LossyNodeCount++
		}
	}
	t.WritePacer.mutex.Lock()
	defer t.WritePacer.mutex.Unlock()
	state.WriteRateLimit, state.UsualWriteRate = t.WritePacer.rate, t.WritePacer.usualRate
	return state
}
