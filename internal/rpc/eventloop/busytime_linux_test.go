package eventloop

import (
	"testing"
	"time"
)

func TestBusyTimeGrowsOnlyWhileTasksAreQueued(t *testing.T) {
	const stepCount = 5
	loop := requireSuccess(New(0))
	defer loop.Close()
	task, busyTimes := loop.NewTask(), make(chan time.Duration, stepCount+1)
	remainingCount := stepCount
	task.Start(func() (wakeAt time.Time, isDone bool) {
		busyTimes <- loop.GetBusyTime()
		if remainingCount--; remainingCount <= 0 {
			return time.Now().Add(100 * time.Millisecond), remainingCount < 0
		}
		time.Sleep(3 * maxRoundTime) // As in a pause of the process.
		task.Wake()
		return time.Time{}, false
	})
	for index := range stepCount {
		if busyTime := <-busyTimes; busyTime > time.Duration(index)*maxRoundTime || (index == stepCount-1 && busyTime == 0) {
			t.Errorf("busy time before step %d is %v, expected it to grow by at most %v a step", index, busyTime, maxRoundTime)
		}
	}
	if busyTime := <-busyTimes; busyTime != 0 {
		t.Errorf("busy time after an idle period is %v, expected 0", busyTime)
	}
}
