# A data race in the progress bar

`feeddb export` exited with 66 when `TestConformance` ran under the race detector. For an unknown size the bar's library starts a goroutine that animates a spinner.
It reads the bar's start time without a lock, and could redraw the bar between its clearing and a message. No exported data was affected.

The spinner now advances with each write, and there is no goroutine. `TestProgressOfUnknownSizeIsNotRedrawnInTheBackground` failed without that.
