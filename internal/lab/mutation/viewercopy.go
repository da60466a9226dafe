package mutation

// SendNoCopyFence acknowledges an immediate write that the region's viewer copy may lack.
var SendNoCopyFence = NewBug("send no fence to the viewer copy", "router/routing/writefence.go", "w.addFencesAt(ops, true, now)", "")
